# A backlog was its own baseline, and a late consumer was unavailable

Status: fixed

- **Found by** reading the code.
- **Symptom.** A queue delay of 90 s gave `no_anomaly` once it was 45 minutes old. A consumer whose telemetry was late
  during a backlog was said to be unavailable.
- **Cause.** The baseline of queue delay had a fixed age. Any backlog confirmed a silence.
- **Fix.** If the baseline's messages have waited too, the first messages of the last day are the baseline, with 2.5
  times the threshold. A backlog that precedes a silence confirms nothing. Unless the consumer's coverage is complete, the
  result says only that its telemetry has stopped while a backlog grows: a crash and late records look the same.
- **Threshold.** That factor also applied to a delay of an hour. If the rise is smaller, baselines of 1.5, 3, 6 and 12 hours ago are
  tried, each with the threshold of its age (`TestAnalyzeRaisesTheThresholdOfABacklogOnlyWithItsAge`).
- **Cost.** Up to six more reads for a consumer whose messages usually wait for 2 s, or have no recorded producer.
- **Test.** `TestAnalyzeFindsABacklogOfAnyAge`, `TestAnalyzeCallsNoLateConsumerUnavailable`.
