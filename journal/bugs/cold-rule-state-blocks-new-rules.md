# New rule groups did not start while the bucket was down

Status: open

Found by an independent model tester.

**Symptom.** If some evaluations were cold, new groups fired nothing until the bucket returned.

**Cause.** The search for the last record of a group without any read every cold part.

**Fix.** A node that has seen a group's creation searches only from that time. If the key has records from before, its first append
conflicts, and it searches all.

**Open.** A node that restarts before the group's first evaluation still searches all times, and so does one that has not read any rules since its start. The test met that in 3 of 12 runs, and now lists the rules on each node first.
Searching only from the file's last change after a failed search was considered, and not built: an old group would then run without its alerts until its first append conflicts. The exact fix needs each group's
creation time in the catalog. `TestNewGroupSkipsOlderRecordsAfterARestart` is the expected failure.

**Test.** `TestNewIncidentsAndGroupsNeedNoColdRecord` and `TestOnlyAGroupThatIsSeenToBeNewSkipsOlderRecords`.
