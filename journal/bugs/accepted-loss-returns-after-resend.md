# An accepted loss failed reads, and its return doubled resent rows

Status: limit

**Found by** an independent model tester (`accepted_loss_returns_after_resend`, `lost_cold_parts_fail_reads`).

**Symptom.** After `accept-missing-objects`, every read of the times of a lost cold part failed for good. Records that were resent existed twice if the operator then put their object back,
and even without that in the rollups and in cached reads.

**Cause.** Only each node's memory knew of the loss, and the part stayed in every plan.

**Fix.** The catalog gives such a part an `Absence`: later epochs omit it and state its times as a loss. The planner looks for lost and returned objects when the key is created or deleted,
and at a low rate afterwards. Rollups rebuild the times of each such change, as after an erasure. The status still lists the object as damaged.

A search that misses a row which the part can have first gives it a `ResendEpoch`, whether or not the batch is a proven resend. Such a part returns in three steps: the catalog refuses further resends,
the shards flush the earlier ones, and the planner rewrites the part without the rows that parts from that epoch on have. Small parts are not merged across that epoch, so an equal line from before the loss is kept.
If the resend is itself lost, its part is later compared with the first.

A record without a time is stored at another time by its resend (`untimed_resend_doubles_after_return`: 1,200 of 600 rows). If its index is lost too, it cannot be told from a new batch, so it marks the
lost parts of its service at any time. Equal lines at different times are usual, so none is removed. A marked part returns if no later row equals one of its own apart from the time. Otherwise its absence is final (`untimed_resend_omits_returned_part`).
The returned batch index has the first time of such rows, and could identify them. That was not built.

**Failed attempts.** Making the absence final for every possible resend let one new record [hide a whole intact part](new-record-hides-returned-part.md). Doing so only for proven ones doubled the others,
and doing so for every batch without times hid a part again (`returned_index_stays_lost` with `traffic`).

**Rejected.** Deleting the part. The key stays in the bucket, so any later 404 for `retry_timeout` would delete an object, and 0.5.0 documents that objects can return.
A `RecoverCommand` would also end the pins of all tenants.

**Cost.** A catalog command and two flags of cluster version 6. The planner lists one key every 5 s, and looks up two objects a second while that exists or a part is absent. A manifest file with a lost part
returns to the catalog. The gap stays after a return. A return after a resend reads the part, flushes all shards, and refuses resends of its times meanwhile.
A new record that equals a lost one in its source, time and values counts as its resend. After a batch without times, the return also reads the later rows of its services, and a repeated line keeps the part omitted until the operator accepts duplicates.

**Test.** `TestPartReturnsWithoutItsResentRows`, `TestEqualRowFromBeforeALossIsNoResend`, `TestPartsOfTwoLossesReturnInAnyOrder`, `TestPartOfAManifestFileReturnsWithoutItsResentRows`,
`TestReturningPartAwaitsEarlierResendsAndRefusesLaterOnes`, `TestFlushOfResendsAwaitsARunningSearch`, `TestPartStaysOmittedOnlyIfAnUntimedBatchHasOneOfItsLines` and `TestOnlyAResendWithoutTimesIsRecordedAsUntimed` each failed without their part of the fix.
`TestAcceptedLossIsAGapUntilItsObjectReturns` and `TestAbsenceChangesNoSealedEpoch` cover the absence itself. `TestOtherLinesOfAPartReturnAfterAnUntimedResend` is expected to fail.
On processes, about 420 batches of 9 kinds and 9 identities had exact counts after a partial resend and after one that overlapped the return. Before, 152 of 406 stayed omitted.

Since 0.7.0, [any resend](../identity-decides-duplicates.md) keeps the part omitted: `resend_omits_returned_part` and `resend_rejects_records_beside_surviving_part`.
