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

**Stating a gap without the bucket** was considered, and not built. B and C know only that they have rebooted beside a missing voter, which is every use of the command that ends a wait. Each would then make
the time since their last entry `lost` for good, and the hour before it, although an intact B has lost nothing. A node that returns has the evidence, but machines that are declared lost rarely do.

**Test.** `TestOnlyARecoveryContinuesWithALostAndAnOldDisk`, `TestLostNodeBesideAnOldDiskNeedsARecovery`. `TestDeclaringANodeLostBesideAnOldDiskLosesNoEntry` has no bucket, and is expected to fail.
