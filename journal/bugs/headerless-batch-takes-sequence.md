# Batches without headers took a sender's sequence numbers

Status: fixed

**Found by** an independent model tester.

**Symptom.** A sender numbered its batches under its host's name, and a stock SDK on that host sent the same signal. The sender got 409 for 9 of 10 batches.

**Cause.** Both had one stream, whose sequence counts every batch.

**Fix.** From cluster version 6 a stream records which kind began it, and the other kind goes to the session `@anonymous` or `@numbered`. Giving every
headerless batch another session would have changed the listing of all stock senders.

A spill keeps the mark as a second record of the batch index. That costs one more lookup for the first batch of a stream.

**Remaining.** No earlier release has recorded whether a stream is numbered, so it lacks the mark until a numbered batch is stored. A host's first headerless batches then still
take numbers (`headerless_batch_takes_number_of_idle_stream`). Moving them out of every unmarked stream would change the session of all stock senders at the upgrade.

**Test.** `TestHeaderlessBatchesTakeNoSequenceNumbers`, whose cases with a spill failed without the record. `TestFirstHeaderlessBatchTakesNoNumberOfAnUpgradedStream` is expected to fail.
