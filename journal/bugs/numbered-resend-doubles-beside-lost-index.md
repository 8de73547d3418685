# A numbered resend doubled rows after the loss of a log

Status: fixed

**Found by** an independent model tester.

**Symptom.** 100 rows became 148 or 164 after a recovery had lost a shard's log and a batch index.

**Cause.** A skipped number was taken to have no rows. And once a stream had stored a batch, its next number was accepted without a lookup.

**Fix.** Both are looked up, and compared if their index is lost. That costs a lookup for each numbered batch with a time up to 2 hours after a recovery,
or within the times of a restored backup. Such a batch gets 503 if that index has only an object and the bucket is down.

**Test.** `TestResendsStoreEachRecordOnce`.
