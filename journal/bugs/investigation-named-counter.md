# The fall of a named counter was missed, or its release ruled out

Status: fixed

- **Found by** an independent model tester. Both were regressions from 0.3.0.
- **Symptom.** A release that lowered the counter's rate by 60% was ruled out. With a point every 60 s, such a fall could give `no_anomaly`.
- **Cause.** A replaced pod with one point at the start of the window had a rate near zero, so the old version seemed to have the fault. With uneven
  phases, the 10 s cells of a steady rate differ severalfold, so a fall was within the baseline's bursts.
- **Fix.** An instance without a point in the second half of the window is not compared if another has started, and each cell has the rate of the last interval. The release
  is named in 34 of 36 runs instead of 3, and the fall is found in 12 of 12 instead of 9.
- **Failed attempt.** The first rule also left out a host that died without a successor, and the noise of the others then named a healthy one.
  Such a host now has the rate 0.
- **Since then,** [the rates of instances](investigation-instance-rates.md) have replaced the first rule, and [the dip of a rollout](investigation-rollout-lowers-counter.md) is corrected.
- **Test.** `TestAnalyzeBlamesAReleaseThatLowersANamedCounter`, `TestAnalyzeFindsTheFallOfANamedCounterWithUnevenPhases`,
  `TestAnalyzeBlamesTheHostThatStopsANamedCounterWithoutASuccessor`.
