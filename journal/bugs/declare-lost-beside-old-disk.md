# `declare-lost` beside an old disk loses batches

Status: limit

Found by a model, in a review of the documented limits.

**Symptom.** A and B acknowledge batches while C lags. B is then restored from an older copy, and A is declared lost. The group continues
without those batches.

**Cause.** These are two disk faults, and the batches are only on A.

**Fix of the statement.** With a bucket, B [finds that its disk is old](../outside-stamps.md). `declare-lost` is then refused, a replacement ends no wait, and `admin recover` states the gap.

**Why no more is possible.** Without the bucket, B and C cannot tell B's old copy from an intact disk after a reboot, which is
[why they wait](restart-waits-for-missing-node.md). The command exists to end that wait, and no reachable disk has the batches. If A
returns, it [exits with its log unchanged](declared-lost-node-deletes-only-copy.md).

**Without a bucket, the gap is stated.** A replica that ends its wait because lost voters and it are a quorum, and whose disk neither a bucket nor the stamp in `/dev/shm` verifies, saves a range of times:
from the last write at which its node had rejoined, to its start. Its node commits that as a loss, also after a restart or a later `finalize-upgrade`. A replacement under the lost name does the same.
No other `declare-lost` states anything: one without a restart, after a restart of processes, with a bucket, or of one voter of five.

**Still without a gap.** With a bucket that could not be written while C lagged, or with a copy from the last 2 s of B. For a moment after the command, epochs can also precede the statement.

**Cost.** Without a bucket, a power loss that destroys one of three machines makes the downtime and the hour before it `lost` for good, although the other disks are usually intact. Two fields in the host record, and a catalog command.

**Test.** `TestOnlyARecoveryContinuesWithALostAndAnOldDisk`, `TestLostNodeBesideAnOldDiskNeedsARecovery`, `TestLossBesideAnOldDiskWithoutABucketIsKeptUntilItIsStated`, `TestLossIsUnverifiedOnlyIfItEndsTheWaitOfARebootWithoutABucket`
and, on processes, `TestNodeDeclaredLostExitsWithTheOnlyCopyOfItsBatches`. The last three failed without the statement. `TestDeclaringANodeLostBesideAnOldDiskLosesNoEntry` has a bucket without the stamp, and is expected to fail.
