# A flush that exceeded the free space was repeated unchanged

Status: fixed

**Found by** a model, from a failing script.

**Symptom.** Without a bucket, a burst left a backlog of 32 MB on disks of 20 MB. Its rows were still there 7 minutes after their 30 s
retention, on empty disks and without a problem in the status.

**Cause.** A flush was divided after a timeout or above its size limit, but not when no disk had room for it.

**Fix.** Any failure to store the part halves the next one. Each success doubles it again.

**Test.** `TestBacklogIsFlushedInParts/without_room`.
