# A rejected future record doubled a retry after a recovery

Status: fixed

**Found by** an independent model tester.

**Symptom.** 32 rows became 36 after a shard had restarted from its last flush.

**Cause.** The rejected record gave the batch an index time above the bound that a recovery assumes, so the retry passed as new without a lookup.

**Fix.** That bound applies to the oldest valid record of the batch.

**Cost.** After a recovery, such a batch needs a lookup in the batch index.

**Test.** `TestResendsStoreEachRecordOnce`.
