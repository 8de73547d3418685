# Lost nodes deleted objects that the survivors listed

Status: fixed

**Found by** an independent model tester.

**Symptom.** Nodes that ran on with the catalog behind a partition merged parts and deleted their objects within minutes. `admin recover` on the other side then gave up those rows.

**Cause.** Deletion considered only the catalog that had decided it. Any member that is down can be where an operator continues the cluster.

**Fix.** While a member is down, an obsolete object whose ID precedes that member's absence stays for up to 24 hours. Later objects are deleted as usual, so the bucket
grows by at most what was merged or expired of the earlier ones. Adopting the merged objects instead would need to know their inputs, which no backup records.

An erasure takes precedence, and so does retention after a day. Objects that are deleted for those reasons are still stated as lost, with the later backup that has their rows.

**Cost.** With a node down, expired objects stay for up to a day longer.

**Test.** `TestObjectsThatAnAbsentMemberListsOutlastTheirMerge` shows the fix, and fails without the retention. `TestRecoveryGivesUpTheObjectsThatLostNodesHaveDeleted` does not: it shows that objects which are deleted anyway are stated as lost.
