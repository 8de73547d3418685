# An accepted loss failed reads, and its return doubled resent rows

Status: open

**Found by** an independent model tester (`accepted_loss_returns_after_resend`, `lost_cold_parts_fail_reads`).

**Symptom.** After `accept-missing-objects`, every read of the times of a lost cold part failed for good. Records that were resent existed twice if the operator then put their object back,
and even without that in the rollups and in cached reads.

**Cause.** Only each node's memory knew of the loss, and the part stayed in every plan.

**Fix.** The catalog gives such a part an `Absence`: later epochs omit it and state its times as a loss. The planner looks for lost and returned objects when the key is created or deleted,
and at a low rate afterwards. Before a proven resend stores a row that the part can have, it makes the absence final. Otherwise the absence ends when the object returns.
Rollups rebuild the times of each such change, as after an erasure. The status still lists the object as damaged.

**Still open.** A resend without proof (its batch index is lost, or it has a new identity after a restore) looks like a new batch, so its rows double when the object returns.
An independent model tester showed that after a restore, with records without a time (`untimed_resend_doubles_after_return`: 1,200 of 600 rows).

**Failed attempt.** Such batches also made the absence final. One new record then [hid a whole intact part](new-record-hides-returned-part.md), which is worse than doubled rows.
An exact fix must compare the returned part with the rows that were stored since, and rewrite it without those. That was not tried.

**Rejected.** Deleting the part. The key stays in the bucket, so any later 404 for `retry_timeout` would delete an object, and 0.5.0 documents that objects can return.
A `RecoverCommand` would also end the pins of all tenants.

**Cost.** A catalog command and two flags of cluster version 6. The planner lists one key every 5 s, and looks up two objects a second while that exists or a part is absent. A manifest file with a lost part
returns to the catalog. The gap stays after a return. One resent row keeps all other rows of its part omitted until the operator accepts duplicates.

**Test.** `TestAcceptedLossIsAGapUntilItsObjectReturns`, `TestRowsOfAnAcceptedLossDoNotReturn`, `TestResendFindsTheRowsOfAnObjectThatHasJustReturned` and `TestAbsenceChangesNoSealedEpoch`. The first three
failed without the command. `TestReturnedObjectDoublesNoRowOfAnUnprovenResend` is the expected failure.
