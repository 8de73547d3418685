# `no_anomaly` while every request failed

Status: fixed

**Found by** an independent model tester (`no_anomaly_while_all_requests_fail`).

**Symptom.** A fourth or sixth outage within an hour, and a new service that had always failed, gave `no_anomaly`. The stated smallest detectable change
was false.

**Cause.** `no_anomaly` was what remained after every step had had its chance to drop a symptom, and its limit was a simulation of one scan.

**Fix.** See [the check of the verdict](../measured-no-anomaly.md), which has the costs. Repeated outages get their cause. A service without any healthy
time is `inconclusive`, with its share of failures.

**Test.** `TestAChangeAboveTheStatedLimitIsNeverNoAnomaly`, `TestLimitsHoldForRandomSeries`, `TestRepeatedOutagesHaveACause`,
`TestAServiceThatHasAlwaysFailedIsNotHealthy`, `TestAServiceWithOnlyUnknownMetricsIsNotHealthy`.
