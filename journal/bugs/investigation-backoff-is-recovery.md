# A backoff of clients counted as a recovery

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `no_anomaly` while every request of an operation failed, once its clients sent only one in 33 s.
- **Cause.** `verifyOngoing` ended a shift after an idle time that followed from the rate before the backoff.
- **Fix.** Absence shows a recovery at once only if the requests have another destination: for a host, a version, or a
  dependency whose calls other peers have gained. An operation or any other dependency must be idle for 5 minutes.
- **Cost.** A failing operation that is removed, or a failover that is small beside the service's other calls, stays a
  cause for those 5 minutes. The same rule now holds for failure shares and mean latencies in metrics, where the other series
  of the metric are the other destinations, and for the summed calls of several callers. A gauge keeps the shorter time.
- **Test.** `TestAnalyzeTakesNoBackoffForARecovery`, `TestAnalyzeDistinguishesABackoffFromAFailover`, and its variants
  `InMetrics` and `InSummedCalls`.
