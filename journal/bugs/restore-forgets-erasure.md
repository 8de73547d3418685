# A restore from before an erasure returned its values without a notice

Status: fixed

**Found by** the developers, as a documented limit (`restore_forgets_erasure`).

**Symptom.** The restore listed only the erasures that were running at its backup.

**Cause.** The backup was the only record of an erasure.

**Fix.** Each erasure writes a marker to the bucket before its start is acknowledged, and cannot complete without it. A restore imports the markers that its
backup does not know, of the old cluster and its successors, as `interrupted` erasures, and prints them. It cannot repeat them: their rules are the sensitive values,
and are sealed with a key that only the lost nodes had.

**Cost.** The start of an erasure waits up to 3 s for the bucket. If that is down then, and the cluster is lost before it returns, the erasure is still unknown.

**Test.** `TestRestoreReportsTheErasuresThatBeganAfterItsBackup`.

An interrupted erasure also loses the values that it had collected. Its backup has its `AttributeHashes`, so a repetition ends `incomplete` as after a cancellation
(`TestErasureKnowsThatARestoreHasDroppedTheValuesOfAnEarlierOne`).
