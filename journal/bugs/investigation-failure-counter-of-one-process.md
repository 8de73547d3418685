# The failure counter of one process was missed

Status: fixed

- **Found by** a model, in testing [the rates of instances](investigation-instance-rates.md).
- **Symptom.** A counter such as `payment_errors_total` rose 100-fold on one of four hosts. With a point every 30 or 60 s, the verdict was `no_anomaly` in 118 of 120 runs.
- **Cause.** Against bursts, two thirds of the cells with points had to have failures. Most cells have only the points of other hosts.
- **Fix.** Failures also count if they recur at the same phase of three intervals. 1 of the 120 is missed.
- **Cost.** A short burst on one host after another, a minute apart, is a cause in 6 of 60 runs instead of 1. Accepting any phase made that 16.
- **Open.** One burst on all hosts fills a whole interval, and at 60 s is a cause in 13 of 20 runs, as before (`investigation_burst_in_sparse_points`).
- **Test.** `TestAnalyzeFindsTheFailureCounterOfOneProcess`.

**0.5.0.** With [the scan](../investigation-scan.md) and [competing hypotheses](../competing-hypotheses.md), its test is no longer an expected failure.
