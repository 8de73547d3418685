# A backup just after a recovery advised a restore

Status: fixed

**Found by** an independent model tester, who saw it once. One further run on processes did not repeat it, because it needs a backup before the first upload.

**Symptom.** `admin backup` got 409, and advised the restore of the lost nodes' later backup. That would have dropped the batches since the recovery.

**Cause.** The lost nodes' backup counts as the better one until the cluster has an object of its own. That was checked before the restore point had uploaded the newer batches.

**Fix.** If a recovery has abandoned that backup, the check waits for the restore point. After a start from old data directories it still comes first, since no operator has accepted that loss.

**Cost.** None.

**Test.** `TestBackupAfterARecoveryAwaitsTheUploadOfNewerBatches` failed without the fix.
