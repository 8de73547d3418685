# A route that displaces the usual requests is a cause

Status: fixed

**Found by** an independent model tester (`harmless_change_is_cause`).

**Symptom.** A new slow route that takes 45% of a constant request rate gave `cause_found`, where 0.5.0 gave `no_anomaly`. In metrics, so did a route that
replaces successes at its usual share of failures.

**Cause.** A slow release that renames some operations gives the same sums, and [must not pass as healthy](investigation-harmless-hypothesis-hides-outage.md).

**Fix.** A symptom that only the displacing operations account for has `CanBeNewMix`. It is a cause only with a release, a trigger or a separating attribute, and
then states the other reading. Otherwise the verdict is `inconclusive`, and a gap has both readings.

**Test.** `TestDisplacingOperationsAloneAreInconclusive`, which was an expected failure. The renamed operations of
`TestAHarmlessHypothesisMustPredictTheUsualRequests` now have a new version, because without one they are that test's data. The displaced route of
`TestAShareInMetricsIsComparedByRoute` now expects `inconclusive`.

**Cost.** A slow handler under new span names, without a new version or a recorded change, is `inconclusive` instead of a cause.
