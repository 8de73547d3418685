# One damaged manifest file stopped the deletion of all archived parts

Status: fixed

Found by a model developer's review of the expiry of manifest files.

**Cause.** A pass ended at the first expired file that it could not read, and that file stays in the garbage.

**Fix.** The pass goes on, and then reports the error. The objects that the damaged file lists stay in the bucket.

**Test.** `TestDamagedManifestDoesNotStopTheExpiryOfOthers`. The review found no fault with pins, backups or restores, which
`TestBackupIsRestorableDuringAnInterruptedExpiry` and `TestRestoredManifestExpiresAfterItsPin` now cover in process.
