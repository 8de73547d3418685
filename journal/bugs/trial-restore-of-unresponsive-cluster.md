# A trial restore deleted the objects of a cluster that was only down

Status: fixed

Found by a model, in a review of the restore. The markers that stop both clusters' deletions need an answer from the old one. If that ran 0.3.0,
was down or could not reach the bucket, the trial cluster merged adopted objects and deleted them, while the old catalog still listed them.

**Cause.** Silence was taken for proof that the old cluster had ended.

**Fix.** Adopted parts get `catalog.FinalLevel`, so they are never merged. Only retention deletes them, which the old cluster applies too.

**Cost.** Small objects that the old cluster had not merged stay small.

**A shorter retention** in the trial cluster still deleted the objects after `tiers.retention_grace`. A backup now has its cluster's policy, and a restore refuses if it would
delete any of the backup's records earlier. For a backup of 0.5.0, the age of its parts less a day stands for the policy, and one without a restore point is not checked. Inheriting
the policy was rejected, because records would outlive the configured retention. An operator who shortens it after the restore, or erases, still deletes shared objects.

**Test.** `TestRestoredPartsAreNeverMerged`, `TestRestoreRefusesAShorterRetention`, and `TestColdTierOnSimulator` on real processes.
