# Batches without headers took a sender's sequence numbers

Status: fixed

**Found by** an independent model tester.

**Symptom.** A sender numbered its batches under its host's name, and a stock SDK on that host sent the same signal. The sender got 409 for 9 of 10 batches.

**Cause.** Both had one stream, whose sequence counts every batch.

**Fix.** From cluster version 6 a stream records which kind began it, and the other kind goes to the session `@anonymous` or `@numbered`. Giving every
headerless batch another session would have changed the listing of all stock senders.

A spill keeps the mark as a second record of the batch index. That costs one more lookup for the first batch of a stream.

No earlier release has recorded whether a stream is numbered, so the first headerless batches after an upgrade still took numbers (`headerless_batch_takes_number_of_idle_stream`).
The first of them now marks the stream with its sequence, and `@numbered` continues from there. A lower number that is no retry begins at 1, because the earlier batches were then another sender's.

**Cost.** A number in the stream, and in the log entry after a spill. Such a sender is listed in `@numbered` from the upgrade on.

**Test.** `TestHeaderlessBatchesTakeNoSequenceNumbers`, whose cases with a spill failed without the record, and those with an upgrade without the inherited sequence.
