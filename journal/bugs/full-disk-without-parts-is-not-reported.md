# A full disk without parts counted as healthy

Status: fixed

Found by an independent model tester. Once eviction had emptied it, the node led shards again.

**Cause.** Its capacity for parts was one byte, of which the reserve is zero.

**Fix.** That capacity means full. `EpochstoreDiskFull` also fires on the new `epochstore_disk_full`.

**Test.** `TestAssess`.
