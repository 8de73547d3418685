# Disks that were full of flushed parts never emptied

Found by an independent model tester. Without a bucket, a burst filled the disks before the first merge. The rows were
still there 7 minutes after their 30 s retention.

**Cause.** Only merged parts expired, and the merge had no room for its output.

**Fix.** A flushed part expires once the rows of each of its tenants have. Pins retain it like any expired part.

**Cost.** While no disk has room for a merge, a tenant's rows stay until the other tenants' rows in their flush expire.

**Test.** `TestFlushedPartsExpireWithoutAMerge`.
