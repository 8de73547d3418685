# Backups stopped silently without `s3:ListBucket`

Status: fixed

Found by an independent model tester. The bucket denied listings. No backup was written, while the status and
`epochstore_object_store_up` showed health, and the restore got 404.

**Cause.** The probe never listed, and a failed backup was only logged.

**Fix.** The probe lists too, so a new node does not start and a member reports the failure. Any failed backup is the
problem `backup_failing`, the gauge `epochstore_tier_backup_failing` and an alert.

**Cost.** One listing per node and probe.

**Test.** `TestDeniedListingFailsTheProbes`, `TestFailingBackupIsAProblem`.
