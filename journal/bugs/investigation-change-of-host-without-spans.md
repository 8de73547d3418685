# The change of a host without spans is the trigger of another host's fault

Status: limit

- **Found by** an independent model tester (`investigation_change_of_host_without_spans`). 0.5.0 has it too.
- **Symptom.** Only `ledger-1` failed, and a change that was recorded for a host without spans was its likely trigger, at 99%.
- **Cause.** A change is [refuted](investigation-change-of-healthy-host.md) only by healthy requests of its hosts.
- **Fix.** A name that spans state as their `k8s.node.name` stands for the hosts on that node, so the change of a healthy node is refuted too.
- **Limit.** Any other name decides nothing. Let `ledger-1` run on a machine that the recording tool calls `ledger-9`, and let the change cause the fault. Every record is then the same as if `ledger-9` were another machine and the change a coincidence.
  That also holds if the spans state a node, whose name in Kubernetes need not be that in the tool.
- **Test.** `TestAChangeThatIsRecordedForAHealthyHostIsNoTrigger` has the nodes. `TestKnownBugAChangeOfAHostWithoutSpansIsATrigger` is the expected failure.
- **Cost.** None.
