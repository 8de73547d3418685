# Instances that stalled as others started counted as replaced

Known from the design of origins. They were retired after 2 minutes without a gap.

**Cause.** Their progress is the same as in a rolling restart.

**Fix.** They hold `DeliveredThrough` until their retirement. For 15 minutes, an investigation compares the rate around
their stop, and a fall by a fifth forbids `no_anomaly`. It leaves their coverage alone, because a bad release also loses
requests, and must still be named.

A smaller loss remains unseen: demand varies as much, so each healthy rollout would risk `inconclusive`.

**Cost.** One rollup read for each service with a recent replacement, for up to 256 services.

**Test.** `TestStallDuringAScaleOutIsNoReplacement`, `TestReplacedOriginIsReportedForTheLongestBound`.
