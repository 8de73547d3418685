# The stated limits did not hold for sparse metrics

Status: fixed

- **Found by** the property test, once it had counters, gauges, windows of 2 minutes, and default windows at any time of day.
- **Symptom.** With a point a minute and a window of 2 minutes, the limit was 8.5 times the latency. That change gave `no_anomaly`, with "at most 5.4 times".
- **Cause.** The first point of a window measures the time before it. The summary also did not say that a change must last for a short window as a whole.
- **Fix.** Both limits allow for one interval, and one that no change can reach is omitted. The summary states for what they hold. A counter by outcome
  now gives a limit of failures beside a histogram, and before its first failure.
- **What remains.** The limits are relative to the best quarter of the baseline. If earlier episodes touch more than three quarters of its cells, they raise
  that level: two seeds of the test showed that for metrics, whose episodes it now spaces 25 minutes apart instead of 15.
- **Test.** `TestAChangeAboveTheStatedLimitIsNeverNoAnomaly`, which failed without the fix.
- **Cost.** Larger limits for metrics, and often none for their throughput.
