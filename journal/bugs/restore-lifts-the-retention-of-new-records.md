# After a restore, points without a time were stored in 1970

Status: fixed

Found by an independent model tester. For 7 days after a restore, records of any age were acknowledged, and deleted afterwards. A restored batch
with such a record was stored again whole.

**Cause.** A restore suspends deletion with an unlimited policy, because that of the backup is unknown. Ingest used the same period.

**Fix.** Ingest uses the current policy in place of an unknown one.

**Test.** `TestRestoreDoesNotLiftTheRetentionOfNewRecords`.
