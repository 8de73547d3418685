# Lost requests were missed, and rates misstated, with a point every minute

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Three hosts had lost 50 to 95% of their requests for 4 minutes, and the verdict was `no_anomaly` in 19 of 36 runs. Another summary gave 244/s for a rate of 80/s.
- **Cause.** The total rate of a 10 s cell depends on which hosts export in it, so the fall was within the noise. A figure divided increases of a whole interval each by a
  window of any length.
- **Fix.** `findStreamLoss` also tests the increases divided by the time that they cover, and the total must confirm that. Of 240 generated losses none is missed instead
  of 36, and of 880 rollouts, scalings and changes of demand the same one has a cause. The window of a figure is a whole number of intervals.
- **Rejected.** Averaging over the interval, as for named counters, [makes a rollout a fall](investigation-rollout-lowers-counter.md).
- **Open.** The mean stream still varies if streams with very different rates have different phases. In the tester's scenario, where each route has its own, losses of
  80% and 95% are now found in 16 of 16 runs, but one of 50% in 0 of 8 after 4 minutes (`investigation_recent_loss_in_sparse_points`).
- **Test.** `TestAnalyzeFindsLostRequestsWithUnevenPhases`, `TestAnalyzeMeasuresTheRateOfACounterOverWholeIntervals`.

**0.5.0.** With [the scan](../investigation-scan.md) and [competing hypotheses](../competing-hypotheses.md), its test is no longer an expected failure.
