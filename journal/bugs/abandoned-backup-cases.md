# Abandoned backups lost their objects, or were not recognized

Status: fixed

**Found by** independent model testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After one late batch on old directories, the copy under `abandoned-backups/` restored with a missing part. | The merge deleted an object that both histories list. | The planner keeps such garbage, also that inside the backup's manifest files, until its rows are past retention or the copy is deleted. | `TestObjectsOfAnAbandonedBackupAreRetainedUntilTheyExpire`, `TestRetainedObjectIsDeletedOnlyAfterItsRelease` |
| Directories that were seconds older than the newest backup deleted it without a copy. | Their catalog index had passed it before their first backup. | A backup is also abandoned if it lists an existing object that the catalog has never had. | `TestOldDirectoriesWhoseIndexHasPassedTheNewestBackupKeepIt`, `TestNextPlannerAbandonsNoBackupOfItsOwnCatalog` |
| When the real directories returned and expired a part, their backups failed, and the error advised a restore. | The expired part counted as data that only the backup has. | Expired parts do not count. | `TestReturnedDirectoriesBackUpAfterAnExpiry` |

**Cost.** A new planner reads the newest backup once if the cold tier has changed. If that lists an unknown object, it waits for
`retry_timeout`, to rule out a deletion that is not visible yet.
