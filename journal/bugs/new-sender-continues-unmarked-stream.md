# A headerless batch moved a new numbered sender in mid-stream

Status: open

**Found by** an independent model tester (`headerless_upgrade`), in the fix of [headerless batches](headerless-batch-takes-sequence.md).

**Symptom.** A host had sent 3 headerless batches under 0.5.0. After the upgrade, a new numbered sender without `X-Source-Id` got 409 for 1 and 2. After the next headerless batch, 3 got 503 with `X-Expected-Sequence: 1`.

**Cause.** A stream without a mark counted as the numbered sender's, and a 409 marks nothing.

**Fix.** A batch with sequence 1 and no stated source that would get 409 from a stream without a numbered mark begins `@numbered`.

**Remaining** (`new_sender_continues_unmarked_stream`). A batch that overtakes the first and has the next number of the old stream is the same data as the next batch of an old sender, so the earlier ones get 409.
A sender that states the host as its source, or has skipped a 409 from before the finalization, can still be moved in mid-stream. It continues once it resends from the expected sequence.

**Rejected.** Moving at a conflict of any number would turn the 409 of an old numbered sender into a lasting 503.

**Cost.** One more lookup for a conflict of sequence 1 with a spilled stream.

**Test.** `TestNewNumberedSenderLeavesAnUnmarkedStreamWithItsFirstBatch`, whose headerless cases failed without the fix. `TestNewSenderWhoseBatchOvertakesItsFirstAfterAnUpgradeIsStored` is expected to fail.
