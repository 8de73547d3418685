# After a restore, a repeated log line was taken for a resend

Status: fixed

**Found by** an independent model tester.

**Symptom.** A process logged one line twice within a millisecond, in batches 1 and 2. The backup had the first, and the second got `duplicate`.

**Cause.** Every unique batch with a new identity was compared with the restored rows, even if it continued a restored stream.

**Fix.** The next batch of a restored numbered stream is new, because the backup has a prefix of it. A session without a stored record is still compared:
after a second restore it can be in the middle of a resend.

With `X-Batch-Id`, the same line under a new ID is the same request as a resend under a new ID, which the manual promises to recognize. It stays a `duplicate`.

**Cost.** None known; not measured.

**Test.** `TestRestoredStreamTellsANewBatchFromAResend`.
