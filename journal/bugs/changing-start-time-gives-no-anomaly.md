# Counters with a changing start time gave `no_anomaly`

Status: fixed

**Found by** an independent model tester.

**Symptom.** A service whose cumulative points had another start time in each export was `no_anomaly` while its requests failed.

**Cause.** Each point began a stream, so no increase was known, and nothing stated that.

**Fix.** The data is ambiguous: by OTLP each point follows a reset, but such senders often keep counting. Without spans of requests, the result is now `inconclusive` and names the metric.
In a fleet in which under a tenth of the services have such metrics, as short-lived jobs do, it is only a gap.

**Cost.** A healthy service with such metrics and no spans of requests is `inconclusive` too.

**Test.** `TestAnalyzeNamesACounterWhoseStartTimeChangesWithEachExport`.
