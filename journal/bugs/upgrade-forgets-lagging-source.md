# The upgrade from 0.2.0 made a lagging source idle

Status: fixed

Found by an independent model tester. A host that had stalled 45 s before the upgrade gave `no_anomaly` 3 minutes later.

**Cause.** A converted origin had two records, and so looked sparse. Its silence was measured from delivery time zero.

**Fix.** Its cadence is unknown, so it counts as continuous, and its silence is the age of its newest record.

**Cost.** For up to 15 minutes after that upgrade, a sparse origin without a new record keeps windows incomplete.

**Test.** `TestConvertedOriginHasNoPause`, `TestConvertedOriginIsAwaitedAsContinuous`.
