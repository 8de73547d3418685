# The loss of a third of the requests was missed

Status: fixed

- **Found by** comparing the manual of 0.3.0 with its code, which needed a fall to a third.
- **Symptom.** Half of the requests vanished, and the verdict was `no_anomaly`.
- **Fix.** A fall by a third counts if it lasts a minute and is a step: the 2 minutes on each side of the onset show most
  of it, and the hour before has no such level. Ramps, periodic load and the end of a surge are demand.
- **Failed attempts.** With under 4 minutes of history, the bursts of one RCABench control were a cause. A stalled
  instance that counted as replaced was one too, and is now only a gap. So was a consumer
  that waits in a blocking receive because half as many messages arrive.
- **Older losses.** A cell of an hour diluted the onset below the threshold, so the finer cells were never read. A fall of
  0.6 times the threshold that starts in such a cell now extends them to 3 hours (`TestAnalyzeFindsAnOldLossOfOverHalfOfTheRequests`).
  By then the threshold has risen with the age to 60%. Cost: a decline of the demand makes an investigation read more rollups.
- **Staggered scrapes.** The loss of 94% of a counter gave `no_anomaly` in 4 of 48 simulations, because a cell of 10 s with the points of one
  instance passed for a usual lull. Lulls are now measured in minutes (`TestAnalyzeFindsLostRequestsInStaggeredScrapes`).
- **Open.** A fall to a quarter over 4 minutes has a mean above a third, and is no step
  (`TestKnownBugGradualLossOfThreeQuartersOfTheRequestsIsMissed`). Measuring its second half found it, but made the callee of a cache that
  warms a cause in 7 of 12 runs instead of 3, and was undone.
- **Limit.** A sudden,
  lasting fall in demand is the same data as a loss, and has the kind `traffic`.
- **Test.** `lost_throughput_test.go`. In `TestAnalyzeTakesNoBackoffForARecovery`, the removed operation now has a
  quarter of the requests, because half of them is a loss.
