# A service was slow after an outage that failed fast

- **Found by** an independent model tester.
- **Symptom.** For 90 minutes after a service had answered 503 in 1 ms, its usual 60 ms were the cause.
- **Cause.** The fast cells of the outage were the baseline, and the healthy ones before them an earlier incident.
- **Fix.** A cell has no latency if it is faster than the others and 5 points more of its requests are unsuccessful than
  in the current window. That holds for services, operations, hosts and metrics.
- **Test.** `TestAnalyzeTakesNoFastFailuresForTheBaselineOfLatency` and `...OfALatencyMetric`.
