# A failing host that stalled beside a new pod counted as recovered

Status: limit

Found by an independent model tester. A host failed 90% of its requests, a ninth pod started, and the host's telemetry stalled.
From 2 minutes later the verdict was `no_anomaly`, without a gap.

**Cause.** The new pod counted as its successor, and its share of the requests was too small for the rate to show the stall.

**Fix.** If an instance was failing or slow at its stop, compared with those of its version afterwards, the burden of proof is that
of a scale-down: the rate must show that its requests went to the others. A version that has no instance left was replaced by a
release, so a rollback keeps its verdict.

**Cost.** After a bad pod is really replaced, a service with few requests is `inconclusive` for 15 minutes. A stall that lasts
longer than that counts as an end (`long_stall_during_scale_out_counts_as_end`, `TestStallBesideANewInstanceIsVerifiedAfter15Minutes`).
At a low rate it has the records of that replacement, so any longer wait lengthens the other's `inconclusive` as much.

**Failed attempt.** With stops verified for an hour, the real replacement of a failing pod was still `inconclusive` after 40 minutes at 2 and 4 requests a second.
The stall of a failing host was then found, but that of a slow one was not, and the limit had only moved.

**Test.** `TestStallOfAnUnhealthyInstanceDuringAScaleOutIsNoRecovery`.

**Since 0.5.0.** Without a fact, an end and a stall give the same records. The result now lists the instance and bounds its traffic; see [bounds instead of successors](../coverage-bounds.md).
