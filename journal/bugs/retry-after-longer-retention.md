# After a raise of the retention, resends were dropped or stored twice

Status: fixed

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

**A record without a time** has that of its first attempt, which the index of 0.4.0 lacked, so it counted as stored. Storing it again would have doubled it whenever it
outlasts the older records of its batch. The index now has the receive time of such a batch in two more records, and the search decodes the batch at that time. One record
with seconds would have told whether the row can have expired, but not found it. For a key without those records, the day of its file bounds the time, and the record is
reported as rejected.

**Rejected.** Rejecting every record before the tenant's newest expired row needs no search. It forbids the backfill for which an operator raises a retention that was too short.

**Cost.** An index stays up to a day longer. Only such a retry reads parts.

**Since 0.6.0,** [one decision](../resends.md) replaces this search, and a partly stored batch stores its missing rows.

**Test.** `TestRetryOfExpiredRowsStoresThem`, `TestBatchIndexExpiresOnlyWithItsRows`, `TestExpiredBatchOfAFormerRouteStoresItsMissingRows`,
`TestOversizedBatchIsDividedOnlyIfNoRowIsStored`, `TestExpiredUntimedRecordIsStoredAgainOrReported`.
