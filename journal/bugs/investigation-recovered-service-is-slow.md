# A service was slow after an outage that failed fast

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** For 90 minutes after a service had answered 503 in 1 ms, its usual 60 ms were the cause.
- **Cause.** The fast cells of the outage were the baseline, and the healthy ones before them an earlier incident.
- **Fix.** A cell has no latency if it is faster than the others and 5 points more of its requests are unsuccessful than
  in the current window. That holds for services, operations, hosts and metrics.
  The reference is the earlier cells or, for an outage that is older than the timeline, the present, if the outage's
  successful requests took as long as those of now.
- **Test.** `TestAnalyzeTakesNoFastFailuresForTheBaselineOfLatency` and `...OfALatencyMetric`.
- **Just after the recovery** the current window was mostly outage itself, so its cells stayed the baseline. If the share of
  unsuccessful requests has clearly fallen in that window, the time since then is the reference
  (`TestAnalyzeTakesNoRecoveryFromAPartialOutageForASlowdown`).
