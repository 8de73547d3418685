# A trial restore deleted the objects of a cluster that was only down

Status: fixed

Found by a model, in a review of the restore. The markers that stop both clusters' deletions need an answer from the old one. If that ran 0.3.0,
was down or could not reach the bucket, the trial cluster merged adopted objects and deleted them, while the old catalog still listed them.

**Cause.** Silence was taken for proof that the old cluster had ended.

**Fix.** Adopted parts get `catalog.FinalLevel`, so they are never merged. Only retention deletes them, which the old cluster applies too.

**Cost.** Small objects that the old cluster had not merged stay small. A trial cluster with a shorter retention still deletes by that, after
`tiers.retention_grace`, unless the old cluster answers the marker by then.

**Test.** `TestRestoredPartsAreNeverMerged`, and `TestColdTierOnSimulator` on real processes.
