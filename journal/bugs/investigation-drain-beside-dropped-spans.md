# A drained host is blamed if the others drop spans

Status: open

- **Found by** an independent model tester (`investigation_drain_beside_dropped_spans`).
- **Symptom.** After the drain of `ledger-1`, the other pods dropped 15% of their spans. Later timeouts of all pods were blamed on `ledger-1`, at 0.87.
  Conversely, with callees that keep 50 to 90% of their spans, 4 of 48 dead nodes were taken for drained, which 0.5.0 does not do.
- **Cause.** [Calls without a handler](investigation-dead-node-counts-as-drained.md) count as those of the idle instance, whose spans are then taken for lost.
- **Attempts.** Without that rule the host is not blamed, but a dead node that has lost its last spans is missed, which is the more usual fault. Only the requests of each remaining host could tell both apart; that was not tried.
- **Test.** `TestKnownBugADrainedHostIsBlamedIfOthersDropSpans` and `TestKnownBugADeadNodeIsTakenForDrainedIfCalleesSampleSpans` are the expected failures.
