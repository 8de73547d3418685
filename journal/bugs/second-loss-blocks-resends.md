# A second loss of a returned object refused resends

Status: fixed

**Found by** an independent model tester (`second_loss_blocks_resends`). It was never released.

**Symptom.** An object was lost, accepted, put back, and lost and accepted again. Resends then got 503 while any tenant had a snapshot from before the return, and the other losses of the same command were not stated.

**Cause.** A part had one range of absent epochs. The catalog refused to overwrite it while one of them was readable.

**Fix.** A new absence keeps the earlier ranges that still have a readable epoch.

**Cost.** A flag and a list in the packed parts of cluster version 6.

**Test.** `TestRepeatedAbsencesChangeNoSealedEpoch`, which failed without the fix. `TestAbsenceChangesNoSealedEpoch` no longer expects the refusal.
