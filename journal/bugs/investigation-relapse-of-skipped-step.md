# The relapse of a skipped step was missed

Status: fixed

- **Found by** an independent model tester. 0.3.0 did not have it.
- **Symptom.** A log statement that stopped gave `no_anomaly` if it had been absent before in that hour.
- **Cause.** The earlier absence counted as the variance of a bursty template.
- **Fix.** One absence is excluded if at least 10 minutes remain, and vary only by chance. None of 30 simulated fleets of 30
  services with background tasks has a cause.
- **Test.** `TestAnalyzeFindsTheRelapseOfASkippedStep`.
