# Two limits gave no_anomaly without a gap

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A queue delay of 40 minutes, and a failing host among 2,610.
- **Cause.** Producers were searched for 30 minutes. Rollups sum all hosts of a version above 2,000.
- **Fix.** If the producers of most messages are missing, unlike in the baseline, they are searched for 26 hours; if
  they still are, that is a gap. For hosts, see [overflow series](rollup-overflow-hides-neighbor.md).
- **Test.** `TestAnalyzeFindsAQueueDelayOfOverHalfAnHour`, `TestAnalyzeFindsHarmInsideAnOverflowSeries`.
