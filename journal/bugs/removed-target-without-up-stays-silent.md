# A removed target without `up` stayed silent

Status: fixed

Found by an independent model tester. If remote write omitted `up`, or `push_time_seconds` of a pushed group, a removed
target stayed `silent`, and its service `inconclusive` for 24 hours.

**Cause.** Only those two markers ended a host. Any marker cannot, because remote write can stall after that of one series.

**Fix.** A remote write origin keeps a MinHash of the series of its newest samples, and one of the markers at its newest
time. It ends if the second contains the first. Both join in any order, as all progress must. This ends only the metrics:
a failed scrape also marks every series, and the host's logs can be stalled behind the same partition.

**Cost.** A hash for each remote write series, and 12 to 20 bytes for each of its origins in a log entry, from cluster version 4.
A stall directly after the markers of a share q of the series is taken for an end with probability q^4. Series that end at
different times, with the last marker for another series than the last sample, and targets that a Collector forwards as
OTLP, still need `up` (`forwarded_target_without_up_stays_silent`, `TestMarkersOfAllSeriesEndAnOTLPTargetWithoutUp`).

**Failed attempt.** Tracking the series of OTLP metrics ended the forwarded target. But the sketch is what marks an origin as remote write, so the two protocols
no longer differed, which was [a wrong answer](resends-stalled-origins.md). A further stored flag would avoid that, at the above cost for every OTLP metric,
and was not tried.

**Test.** `TestMarkersOfAllSeriesEndATargetWithoutUp`, `TestJoinIsIndependentOfGrouping`,
`TestOriginsHaveNoNewFieldBeforeVersion040`.

**Since 0.5.0.** The instance is unaccounted, which permits `no_anomaly` while the rate has fallen by at most 10%, and a lifecycle fact ends it; see [bounds instead of successors](../coverage-bounds.md).
