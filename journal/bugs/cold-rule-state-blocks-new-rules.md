# New rule groups did not start while the bucket was down

Status: fixed

Found by an independent model tester.

**Symptom.** If some evaluations were cold, new groups fired nothing until the bucket returned.

**Cause.** The search for the last record of a group without any read every cold part.

**Fix.** From cluster version 6, a rule file in the catalog has the creation time of each group, and the search starts there. If the key has records from before, the group's first append
conflicts, and it searches all. A first fix kept that time in memory, which a node lacked if it started before the group's first evaluation.

**Limit.** A group that is deleted and loaded again [still waits](recreated-rule-group-waits-for-bucket.md) for the bucket if its old records are cold.

**Cost.** 5 bytes of the catalog for each group.

**Test.** `TestNewIncidentsAndGroupsNeedNoColdRecord` and `TestGroupKeepsItsCreationTimeThroughEdits`. A variant of the first that restarts each node after the creation failed with the first fix, and passes.
