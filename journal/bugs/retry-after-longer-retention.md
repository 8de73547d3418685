# After a raise of the retention, resends were dropped or stored twice

Status: open

**Found by** an independent model tester.

**Symptom.** A batch whose rows had expired got `duplicate`, and nothing was stored. One whose rows had not yet expired was stored twice, or got 409.

**Cause.** A batch index expired by its own times and the longest period of any tenant. Rows expire by their tenant's period, and with the newest
row of their part. While the retention is constant, ingest rejects the records for which the two differ.

**Fix.** The planner keeps an index while a part can have its rows. If a retry has valid records older than the tenant's newest expired row, the
leader [searches for its rows](lost-index-beside-surviving-parts.md). Without any it stores the batch; with some it reports the others as
rejected.

The first version compared only the metric name, so a batch passed for stored once another part of the same scrape had been resent.

A review of the code found three more paths that answered `duplicate` without that search:

| Batch | Now |
|---|---|
| Stored on a former route, as a gateway's by 0.3.0 | The lookup returns the epoch of the index file in an optional field, and the same search decides. It uses that route's source, without which it found no row. |
| [Oversized](retry-of-oversized-batch-is-refused.md) | It gets 413, because its rows cannot be counted. A sender that splits it doubles any that remain. |
| With a record without a time | Its other records are searched for, and reported as rejected. |

**Open.** A record without a time has that of its first attempt, which the index lacks. Storing it again would double it whenever it outlasts the older records
of its batch, so it counts as stored: `TestExpiredUntimedRecordIsStoredAgainOrReported` is an expected failure.

**Cost.** An index stays up to a day longer. Only such a retry reads parts.

**Test.** `TestRetryOfExpiredRowsIsStoredOrReportsThem`, `TestBatchIndexExpiresOnlyWithItsRows`, `TestExpiredBatchOfAFormerRouteIsStoredAgainOrReportsItsRows`,
`TestOversizedBatchWhoseRowsCanHaveExpiredIsNoDuplicate`, `TestDuplicateWithAnUntimedRecordReportsItsOtherExpiredRecords`.
