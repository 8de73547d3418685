# A harmless rollout was the cause of a named counter's fall

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With a point every 30 or 60 s, a release was blamed for about two intervals after its rollout, although the rate had not changed.
- **Cause.** The last increase of an old process and the first of a new one are unknown. [Averaging over the interval](investigation-named-counter.md) made that dip significant.
- **Fix.** `isDueToRestarts` adds one to two intervals for each first point, at the rate of the known ones. The change must remain, also if the dip is the
  baseline of a rise. Of 480 generated harmless rollouts in the last 5 minutes, 8 have a cause instead of 115.
- **Cost.** A bad release can be named only once the rollout has gone further: 197 of 960 were missed instead of 133.
- **Open.** A real fall soon after the dip takes its onset, in 1 of 8 runs at 3 minutes (`investigation_rollout_before_counter_fall`).
- **Test.** `TestAnalyzeTakesNoUnknownIncreasesOfARolloutForAFall`.

**0.5.0.** With [the scan](../investigation-scan.md) and [competing hypotheses](../competing-hypotheses.md), its test is no longer an expected failure.
