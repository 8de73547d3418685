# Booting old copies of all directories deleted the newest backup

Status: fixed

**Found by** an independent model tester.

**Symptom.** The copies ran for 40 s without a write. The documented restore then yielded 100 of 600 cold records. 0.3.0 yielded all.

**Cause.** The fix for [abandoned backups](directory-rollback-keeps-abandoned-backup.md) deleted every backup beyond the catalog's index
at once.

**Fix.** Such a backup is first copied to `abandoned-backups/`. It stays the newest, and the cluster reports `backup_failing`, until the
cluster lists an existing object that the backup lacks.

The first version forgot the abandoned backup once the index had passed it; its copy now marks it. Three further gaps are in
[Abandoned backups lost their objects](abandoned-backup-cases.md).

**Test.** `TestOldDirectoriesWithoutNewObjectsKeepTheNewestBackup`, `TestBackupAfterARollbackReplacesTheAbandonedOne`.
