# A restore could select the backup of an abandoned attempt at a new cluster

Status: fixed

**Found by** an independent model tester.

**Symptom.** With authentication, a first attempt at the new cluster backed up its audit records. It "ran last", so the operator restored its 2 files.

**Cause.** The attempt took writes, and the choice showed only cluster IDs.

**Fix.** A cluster that [awaits a restore](../restore-gate.md) keeps its audit records in its spool, so it writes no object or backup. The error that asks for
`--cluster-id` lists each backup's restore point and size.

**Cost.** While a cluster awaits a restore, its audit records are only in the nodes' spools.

**Test.** `TestChoiceOfBackupsNamesTheirTimesAndSizes`.
