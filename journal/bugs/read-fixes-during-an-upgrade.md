# Two fixes of reads misbehaved during an upgrade

Status: fixed

**Found by** an independent model tester.

**Symptom.** A pinned count of summaries changed as other nodes were upgraded. A Loki tail repeated lines at `finalize-upgrade`.

**Cause.** The new rule for a summary's staleness marker had no version gate. The tail identified a line by its labels, which the upgrade
can change.

**Fix.** The marker follows the cluster version of the epoch. Across the change of version the tail compares lines without their labels.

**Test.** `TestSummaryMarkerFollowsTheRuleOfItsEpoch`, `TestTailSendsOrReportsEveryLine`.
