# Windows were complete without the batches that a cut-off node refused

Status: limit

Found by an independent model tester. A Collector exported a host's logs to one node, which was cut off for 210 s and answered 503. From 70
to 150 s after the cut, investigations gave `no_anomaly` without a gap, with as few as 2 of 1,204 records.

**Cause.** Refusals reach the catalog only in heartbeats, and coverage ignored that a member was down.

**Fixed in part.** An epoch has the period in which a node has been down, and investigations of services with origins without watermarks
have a gap that names it.

**What remains.** The window is still complete, which is a case of [`first_late_record_is_no_gap`](first-late-record-is-no-gap.md). The
majority receives the same bytes whether or not some sender is retrying on that node, and a dead node looks the same. So it would have to
wait during every loss of a machine, 5 minutes behind for as long as that lasts, and no tenant without watermarks would get `no_anomaly`.
Waiting only for the tenants that the node last received does not help, since behind a load balancer those are all.

**Cost.** The gap also appears when every sender has failed over. Epochs have a new field from cluster version 4.

**Test.** `TestNodeOutageIsAnAssumptionOfOriginsWithoutWatermarks`, `TestGapNamesANodeOutageThatCanAffectTheWindow`.
