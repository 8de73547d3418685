# Records beyond the lateness bounds were no stated gap

Status: limit

Known from the design of origins. A complete window could gain such records again and again, and no gap said so.

**Cause.** The store did not remember that an origin had been late.

**Fix.** An origin keeps the time of its last delivery with a record that was over 50 s old, and a stream with watermarks that of its
last record behind one. For an hour, investigations of the service have a gap.

Holding coverage back by the observed delay was rejected. A backlog after any outage looks the same, so each would make
healthy services `inconclusive` for as long as the delay is remembered.

**Open.** The first such record. No rule can find it: take two runs in which a live host sends the same records, except that in one a further
log is held in a queue for a time D. Until D has passed, every node has received the same bytes at the same times, so a snapshot has the same
coverage and gaps in both. D can be any time. So a rule either never completes the window of the healthy run without a gap, or does so in the
other run for each D above its wait. The lateness bounds are that wait, and only a sender's watermark tells the runs apart.

That includes the retries of requests that failed before they named a tenant, as at the connection limit. Waiting for all tenants then would let
one tenant's connections delay the others. Those that a [dead or cut-off node](history-cut-off-node-completes-windows.md) fails now have a gap.

**Cost.** The gap also follows a backlog that arrived in order, and lost nothing. Origins, streams and headers have a new
field from cluster version 4.

**Test.** `TestLateRecordsAreReportedForAnHour`, `TestCollectRecordsALateDelivery`,
`TestLateBatchOfADeclaredStreamIsRemembered`, `TestGapNamesLateRecords`. `TestWindowIsIncompleteWithoutAFirstLateRecord` is
an expected failure.
