# A retry hid the rejections of its first attempt

Status: fixed

Found by an independent model tester. After `max_series` was raised, the retry of a partly rejected batch got a plain
200, although 10 of 100 points were stored.

**Cause.** The response to a duplicate had the counts of the retry's own decoding.

**Fix.** A log entry with rejected records carries its counts, which become records of the batch index. A duplicate
reports those.

**Cost.** Log entry format 3, from cluster version 4, and up to 64 bytes of index for such a batch. Earlier batches have
no recorded counts, and a retry of one that had no rejections reports its own.

**Test.** `TestRetryReportsTheRejectionsOfTheFirstAttempt`, `TestEntryHasNoCountsBeforeClusterVersion4`.
