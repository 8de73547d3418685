# After a raise of the retention, resends were dropped or stored twice

**Found by** an independent model tester.

**Symptom.** A batch whose rows had expired got `duplicate`, and nothing was stored. One whose rows had not yet expired was stored twice, or got 409.

**Cause.** A batch index expired by its own times and the longest period of any tenant. Rows expire by their tenant's period, and with the newest
row of their part. While the retention is constant, ingest rejects the records for which the two differ.

**Fix.** The planner keeps an index while a part can have its rows. If a retry has valid records older than the tenant's newest expired row, the
leader [searches for its rows](bug-lost-index-beside-surviving-parts.md). Without any it stores the batch; with some it reports the others as
rejected.

The first version compared only the metric name, so a batch passed for stored once another part of the same scrape had been resent.

**Cost.** An index stays up to a day longer. Only such a retry reads parts.

**Test.** `TestRetryOfExpiredRowsIsStoredOrReportsThem`, `TestBatchIndexExpiresOnlyWithItsRows`.
