# A retry of restored, archived rows was stored again

Status: fixed

**Found by** `TestErasureLeavesNoCopyAndChangesNoSnapshot`, before any release had the bug.

**Symptom.** After a restore, the exact retry of a batch whose part was in a manifest file was no duplicate.

**Cause.** The comparison with the stored rows skips parts of later epochs than the batch's key. The entries of a restored manifest file have the epochs of
the earlier cluster, which are higher.

**Fix.** In a restored cluster, the entries of manifest files precede every epoch, both in the search and in the check for damage.

**Cost.** In a restored cluster, epochs exclude no archived part from a search, so a retry can read more objects.

**Test.** `TestArchivedRowsOfAnEarlierClusterPrecedeEveryEpoch`, `TestErasureLeavesNoCopyAndChangesNoSnapshot`.
