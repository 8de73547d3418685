# An accepted loss failed reads, and its return doubled resent rows

Status: fixed

**Found by** an independent model tester (`accepted_loss_returns_after_resend`, `lost_cold_parts_fail_reads`).

**Symptom.** After `accept-missing-objects`, every read of the times of a lost cold part failed for good. Records that were resent existed twice if the operator then put their object back,
and even without that in the rollups and in cached reads.

**Cause.** Only each node's memory knew of the loss, and the part stayed in every plan.

**Fix.** The catalog gives such a part an `Absence`: later epochs omit it and state its times as a loss. The planner looks for lost and returned objects when the key is created or deleted,
and at a low rate afterwards. Before a resend stores a row that the part can have, it makes the absence final. Otherwise the absence ends when the object returns.
Rollups rebuild the times of each such change, as after an erasure. The status still lists the object as damaged.

**Rejected.** Deleting the part. The key stays in the bucket, so any later 404 for `retry_timeout` would delete an object, and 0.5.0 documents that objects can return.
A `RecoverCommand` would also end the pins of all tenants.

**Cost.** A catalog command and two flags of cluster version 6. The planner lists one key every 5 s, and looks up two objects a second while that exists or a part is absent. A manifest file with a lost part
returns to the catalog. The gap stays after a return. One resent row keeps all other rows of its part omitted.

**Test.** `TestAcceptedLossIsAGapUntilItsObjectReturns`, `TestRowsOfAnAcceptedLossDoNotReturn`, `TestResendFindsTheRowsOfAnObjectThatHasJustReturned` and `TestAbsenceChangesNoSealedEpoch`. The first three
failed without the command.
