# Records beyond the lateness bounds were no stated gap

Known from the design of origins. A complete window could gain such records again and again, and no gap said so.

**Cause.** The store did not remember that an origin had been late.

**Fix.** An origin keeps the time of its last delivery with a record that was over 50 s old, and a stream with watermarks that of its
last record behind one. For an hour, investigations of the service have a gap.

Holding coverage back by the observed delay was rejected. A backlog after any outage looks the same, so each would make
healthy services `inconclusive` for as long as the delay is remembered.

**Open.** The first such record. Until it arrives, the store has received the same bytes as from an origin without it, so
only a sender's watermark can tell them apart. That includes the retries of requests that failed before they named a
tenant, as at the connection limit, and those that a node refused while it was cut off from the catalog: it reports them
when it returns, after other nodes can have answered.

**Cost.** The gap also follows a backlog that arrived in order, and lost nothing. Origins, streams and headers have a new
field from cluster version 4.

**Test.** `TestLateRecordsAreReportedForAnHour`, `TestCollectRecordsALateDelivery`,
`TestLateBatchOfADeclaredStreamIsRemembered`, `TestGapNamesLateRecords`. `TestWindowIsIncompleteWithoutAFirstLateRecord` is
an expected failure.
