# A drained host is blamed if the others drop spans

Status: open

- **Found by** an independent model tester (`investigation_drain_beside_dropped_spans`).
- **Symptom.** After the drain of `ledger-1`, the other pods dropped 15% of their spans. Later timeouts of all pods were blamed on `ledger-1`, at 0.87.
  Conversely, with callees that keep 50 to 90% of their spans, 4 of 48 dead nodes were taken for drained, which 0.5.0 does not do.
- **Cause.** [Calls without a handler](investigation-dead-node-counts-as-drained.md) count as those of the idle instance, whose spans are then taken for lost. Between a drain and lost spans, the nearer hypothesis counted, however little the calls favored it.
- **Fix of the regression.** If calls lack a handler, a drain must also refute the loss at 1%. Otherwise the host stays a suspect, as in 0.5.0.
- **Cost.** With callees that keep 50 or 80% of their spans, 71 of 72 simulated dead nodes are named, against 65 before. But 21 of 72 drained ones are blamed, against 9, for later failures of exactly their former share of the calls.
- **Attempts at the rest.** Without the rule on handlers the host is not blamed, but a dead node that has lost its last spans is missed, which is the more usual fault. The requests of the remaining hosts do not decide either:
  if those drop the share that they have taken over, their counts are those beside a host that loses its spans.
- **Test.** `TestADeadNodeIsBlamedIfCalleesSampleSpans`, seen failing. `TestKnownBugADrainedHostIsBlamedIfOthersDropSpans` is the expected failure.
