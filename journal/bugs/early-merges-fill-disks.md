# Without a bucket, early merges filled half-empty disks

Status: fixed

**Found by** a model, in a review of a failing script.

**Symptom.** With a long `merge_delay`, writes got 429 or 503 when the parts filled 48% of the disks. 0.3.0 accepted them. The set-up of the
script for a planner change during an eviction failed for this reason.

**Cause.** The fix for [full disks](full-disks-of-flushed-parts-never-expire.md) limited a merge to the free space, and a merge that had
reached any limit was due. So merges started at once and took all the room until their inputs were deleted.

**Fix.** Only the limits of a job make a merge due. The free space then shortens it.

That alone let a burst leave a larger backlog in the log, whose flush filled the disks a second time. In 5 of 5 runs, writes were still refused when the
last rows had expired. Merges therefore start early once flushed parts have three quarters of the space, and that happened in 1 of 5 runs. That refusal was the rule for
a nearly full disk: for the 2 s until their release, it counted rows that were already flushed as needing space. It no longer does
(`TestFlushedRowsNeedNoFreeDiskSpace`). Expired files stay for up to 2 minutes for reads in flight, so a disk that is full can still refuse writes then.

**Test.** `TestHalfEmptyDisksStartNoMergeBeforeItsDelay`.
