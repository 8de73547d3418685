# Expired archived parts were deleted before the backup

Status: fixed

Found by an independent model tester. On a build with shorter delays and with failing backups, a restore succeeded and
its reads got 503.

**Cause.** `deleteExpiredParts` deleted the objects that a manifest file lists without the backup that precedes other
deletions.

**Fix.** It writes a backup first, and deletes nothing if that fails.

**Test.** `TestListedPartsAreDeletedOnlyAfterABackup`.
