# Disks that were full of flushed parts never emptied

Status: fixed

Found by an independent model tester. Without a bucket, a burst filled the disks before the first merge. The rows were
still there 7 minutes after their 30 s retention.

**Cause.** Only merged parts expired, and the merge had no room for its output.

**Fix.** A flushed part expires once the rows of each of its tenants have; pins retain it like any expired part. For
tenants with different retentions, a merge without a bucket may also use the last 5% of the disks. That alone was too
slow, because concurrent merges took the space from each other, so the planner starts only as many as fit.

**Cost.** A new RPC method; a node of 0.3.0 keeps its limit of 95%.

**Test.** `TestFlushedPartsExpireWithoutAMerge`, `TestFullDisksWithoutABucketStillMergeAndExpire`.
