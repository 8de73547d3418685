# New rule groups did not start while the bucket was down

Status: fixed

Found by an independent model tester.

**Symptom.** If some evaluations were cold, new groups fired nothing until the bucket returned.

**Cause.** The search for the last record of a group without any read every cold part.

**Fix.** From cluster version 6, a rule file in the catalog has the creation time of each group, and the search starts there. If the key has records from before, the group's first append
conflicts, and it searches all. A first fix kept that time in memory, which a node lacked if it started before the group's first evaluation.

A group that was deleted and loaded again still waited for the bucket if its old records were cold, which needs `tiers.warm` under 3 days. So the creation time is also part of its key.
The earlier group then ends like one that was renamed.

**Cost.** 5 bytes of the catalog for each group. A group that replaces a deleted or unparsable one restarts `for` of its pending alerts.

**Test.** `TestNewIncidentsAndGroupsNeedNoColdRecord` and `TestGroupKeepsItsCreationTimeThroughEdits`. A variant of the first that restarts each node after the creation failed with the first fix, and passes. The first also has a recreated file, seen failing.
