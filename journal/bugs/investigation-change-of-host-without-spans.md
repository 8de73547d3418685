# The change of a host without spans is the trigger of another host's fault

Status: limit

- **Found by** an independent model tester (`investigation_change_of_host_without_spans`). 0.5.0 has it too.
- **Symptom.** Only `ledger-1` failed, and a change that was recorded for a host without spans was its likely trigger, at 99%.
- **Cause.** A change is [refuted](investigation-change-of-healthy-host.md) only by healthy requests of its hosts.
- **Limit.** `hosts` can name pods or nodes. If the spans of `ledger-1` do not state its node, a change of that node is the same data. Spans that do state it could
  refute the change; that was not tried.
- **Test.** `TestKnownBugAChangeOfAHostWithoutSpansIsATrigger` is the expected failure.
