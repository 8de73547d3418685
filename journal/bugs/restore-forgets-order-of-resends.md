# A restore forgets which parts can have resends

Status: fixed

**Found by** a model, from the code of [the return of an accepted loss](accepted-loss-returns-after-resend.md).

**Symptom.** A part is lost and partly resent. The cluster is backed up and restored, and the object returns. A line that another batch had before the loss, with the same origin and timestamp, then exists once instead of twice.

**Cause.** A return compares only the parts from its `ResendEpoch` on. An import gives all parts one epoch, because the new cluster has no earlier ones, so every imported part counts as a possible resend.

**Failed attempt.** The import gave the parts from before the first resend an `AllRowsEpoch` one below the others. The test passed. But a rollup at that epoch then took those parts for counted already,
so that aggregates would lack their restored rows. It was undone.

**Rejected.** Comparing with no imported part doubles every resent row. Omitting the part would do so for all that have no such line, and its later return has the same choice.
An exact fix keeps the earlier cluster's epochs in each imported entry and manifest file, and its `RemovedRows` in the backup.

**Cost.** None.

**Test.** `TestRestoredPartKeepsALineThatEqualsOneFromBeforeItsLoss` is expected to fail (`restore_forgets_order_of_resends`).

**Fix.** Since 0.7.0, [rows are no longer compared](../identity-decides-duplicates.md).
