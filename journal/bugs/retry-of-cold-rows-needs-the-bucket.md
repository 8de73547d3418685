# A retry of cold rows needed the bucket

Status: fixed

**Found by** the history checker, as a regression against 0.5.0.

**Symptom.** A retry of a batch whose rows have only a cold object got 503 while the bucket was unreachable or answered a stale 404.

**Cause.** `FindStoredRows` with `ChecksOnlyDamage` verifies the objects that can hold the batch, and took each failure for possible damage.

**Fix.** Only evidence of damage contradicts the batch index: a stated loss, a corrupt block, or a 404 that lasts. A bucket that fails or exceeds a timeout is none, so the retry is a
`duplicate`, unless the node has already missed that object for `retry_timeout`. After a 404 the request repeats the lookup for up to 15 s.

**Rejected.** Ignoring a 404 for `retry_timeout` would answer `duplicate` to the first resends after a real loss, and their senders would drop them.

**Cost.** A retry waits 2 s in an outage, and up to 15 s beside a missing object. A loss that nothing has noticed before an outage gives `duplicate` during it, as in 0.5.0.

**Test.** `TestRetryOfColdRowsNeedsTheBucketOnlyAfterAKnownLoss` and `TestRetryOfColdRowsOutlastsAStaleNotFound`. Both failed without the fix.
