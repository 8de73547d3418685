# An exact retry from before retention got 409

Status: fixed

Found by an independent model tester. A numbered batch with times in seconds, or a heartbeat with an old watermark, got
200. After a flush, its retry got 409.

**Cause.** The index record is filed under the batch's newest time, so its file expired at once.

**Fix.** A batch that has a used sequence or ID, no valid record, and a time before retention is a duplicate. It has
nothing to store, and its response reports the rejections.

**Rejected.** Extending the file's range to the receive time would make every lookup read it, and every file that it
merges with.

**Test.** `TestRetryFromBeforeRetentionIsADuplicate`.
