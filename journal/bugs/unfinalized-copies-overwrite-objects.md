# Copies from before `finalize-upgrade` overwrote the original's objects

Status: fixed

**Found by** an independent model tester.

**Symptom.** Copies of all data directories were started, and replaced objects that the original had written after the copy.

**Cause.** An object's key is its copy ID, and 0.3.0 cannot apply the random gap that keeps the IDs of two catalogs apart.

**Fix.** Below cluster version 4, a node looks a key up before it writes it, and sends `If-None-Match: *`. A used key fails the job, whose retry
gets another ID. The ID leaves the garbage list at once, or the object would be deleted instead.

**Rejected.** Other key names, which 0.3.0 could not read. A gap by an empty import, which also suspends retention and rebuilds the rollups.
The condition alone, which some stores ignore or refuse; it is thus sent only on the first attempt.

**Cost.** One more request for each object until `finalize-upgrade`. Copies that run 0.3.0 have no protection, and two clusters that
write one key at the same moment have only that of the condition.

**Test.** `TestCopyOfAnUnfinalizedClusterKeepsTheObjectsOfTheOriginal`, `TestPutIfAbsentReplacesNoObject`.
