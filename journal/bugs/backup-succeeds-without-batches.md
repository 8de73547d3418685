# `admin backup` succeeded without a restore point

Status: fixed

**Found by** an independent model tester (`backup_succeeds_without_batches`).

**Symptom.** Before `finalize-upgrade`, or while old parts awaited their upload after an upgrade or the addition of a bucket, the command succeeded within a
second. The restore had 40 of 2,140 rows, and the status no problem.

**Cause.** The rule that lets the periodic backup list just the uploaded parts also ended the wait of the command. The same rule took a cluster with
rules but no records for empty, and wrote no backup at all.

**Fix.** The command accepts only the backup of a restore point. It waits up to 3 minutes for uploads, and fails at once below cluster version 5. The status
has `no_restore_point`. Rule files and redaction rules count as contents.

**Cost.** `admin backup` can wait 3 minutes, and fails where it wrote a partial backup, as below cluster version 5.

**Test.** `TestBackupOnRequestFailsBeforeTheUpgradeIsFinal`, `TestBackupOnRequestWaitsForTheUploadOfOldParts` and
`TestAwaitedRestoreAndMissingRestorePointAreProblems`.
