# A resend from the printed restore point was stored twice

Status: fixed

**Found by** an independent model tester.

**Symptom.** Senders resent in a new session from the time that `admin restore` printed. The first 3 to 24 batches doubled, and all of a sender with a fast clock.

**Cause.** That time is a lower bound of what the backup has, and the shard used it as an upper bound.

**Fix.** A later batch is compared too, if the restored parts of its tenant and signal have its times and it is not the newest of its source. Exempting batches
that start after the restore, as first suggested, would still double those of a fast clock.

**Cost.** After a restore, more batches are compared with the restored rows, which reads their objects.

**Test.** `TestRestoredStreamTellsANewBatchFromAResend`, `TestResendsStoreEachRecordOnce`.
