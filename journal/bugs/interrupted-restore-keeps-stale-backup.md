# An interrupted restore left the old backup for ever

Status: fixed

Found by an independent model tester. `admin restore` was interrupted after its import, and the repeat got 409. After a
second loss, both clusters' backups were accepted, which gave 301 rows for 201.

**Cause.** A repeat could not tell whether the earlier import had used the newest backup, so it deleted nothing. No
backup named its predecessor.

**Fix.** A restore writes a marker that names the backup before it imports, so a repeat finishes it and succeeds. Each
backup lists the clusters that its writer has imported. A restore neither offers nor accepts those, and deletes their
backups too.

**Cost.** A backup has the new key `ImportedClusters`, which 0.3.0 ignores. A restore reads the newest backup of every
cluster in the bucket, and waits for one more upload.

**Test.** `TestRepeatFinishesAnInterruptedRestore`, `TestBackupThatAnInterruptedRestoreLeftIsNeverRestoredAgain`.
