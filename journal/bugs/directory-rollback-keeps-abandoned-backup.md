# After a rollback of all directories, new backups were deleted

Status: fixed

Found by an independent model tester. All data directories were put back from copies. `admin backup` succeeded, but a
later restore yielded the 1,100 rows of the abandoned history instead of 10,100.

**Cause.** The backup with the highest catalog index counted as the newest, and the rollback had lowered the index.

**Fix.** A backup lists the files before it synchronizes with the catalog. A file at or beyond the resulting index can
only be abandoned, so it is deleted once the new one is written. The keys keep their format.

**Test.** `TestBackupAfterARollbackReplacesTheAbandonedOne`.
