# A restore adopted a backup whose objects the bucket lacked

Status: fixed

**Found by** an independent model tester (`restore_ignores_missing_objects`).

**Symptom.** On a replica of the bucket that had the newest backup but not its newest objects, the restore succeeded and deleted the intact previous backup.
Reads and resends then got 503. `admin backup` also succeeded on an emptied bucket.

**Cause.** Neither looked up an object.

**Fix.** Both look up the listed objects, and fail unless `accept-missing-objects` exists. An automatic fallback to the previous backup was rejected, because
the replication can still deliver the objects.

That key then let `admin backup` succeed with none of its objects, while the nodes were uploading them again from their files. It now covers only the parts without files.
So the key no longer resumes `admin backup` at once, as it did in 0.5.0. A backup copies no rows, so one that succeeds before those uploads cannot be restored, although its batches are acknowledged and not lost.

**Limit.** A restore checks 16,384 entries, half of them the newest, and a backup 256 with files and 256 without. Both also [sample manifest files](restore-checks-no-archived-object.md). 13 months at the full load have some 30 million
objects, and are left to the scrub.

**Cost.** The lookups under Limit. `admin restore` and `admin backup` fail on a missing object, where they succeeded.

**Test.** `TestBackupAndRestoreFailWhileTheBucketLacksAListedObject`, and `TestAcceptedLossCoversNoObjectOfAPartWithFiles`, which failed without the second fix.
