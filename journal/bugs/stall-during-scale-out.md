# Instances that stalled as others started counted as replaced

Status: fixed

Known from the design of origins. They were retired after 2 minutes without a gap.

**Cause.** Their progress is the same as in a rolling restart.

**Fix.** They hold `DeliveredThrough` until their retirement. For 15 minutes, an investigation compares the rate around
their stop, and a fall by a fifth forbids `no_anomaly`. It leaves their coverage alone, because a bad release also loses
requests, and must still be named.

A smaller loss counts if it is the share that the stopped instances would have, happens at the stop itself, and exceeds the
variation of the preceding 20 minutes. In simulated Poisson traffic with 1 of 11 instances stalled, that finds over 99% at 100
requests a second, where it found none. Steady replacements gave no false result in 2,000 trials, and 0.5% did when the demand
began to fall at that moment. Under a strong random walk, about 3% do.

Two false results after healthy rollouts are gone. A thinly used host that had only paused counted as stopped (8% of trials at
0.5 requests a second, now 0.3%), and spans that a tail sampler still held counted as lost.

**Open.** A share within the noise, as at 5 requests a second. The records of that stall are then about as likely after a
replacement, and the instance is silent in both cases.

**Cost.** One rollup read for each service with a recent replacement, for up to 256 services.

**Test.** `TestStallDuringAScaleOutIsNoReplacement`, `TestReplacedOriginIsReportedForTheLongestBound`,
`TestSmallStallDuringAScaleOutForbidsNoAnomaly`, `TestRatesTellAnEndFromAStall`, `TestUndeliveredSpansAfterARolloutAreNoStall`.
`TestStallOfAThinlyUsedInstanceDuringAScaleOutIsFound` is an expected failure.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
