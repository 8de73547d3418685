# A headerless batch moved a new numbered sender in mid-stream

Status: open

**Found by** an independent model tester (`headerless_upgrade`), in the fix of [headerless batches](headerless-batch-takes-sequence.md).

**Symptom.** A host had sent 3 headerless batches under 0.5.0. After the upgrade, a new numbered sender without `X-Source-Id` got 409 for 1 and 2. After the next headerless batch, 3 got 503 with `X-Expected-Sequence: 1`.

**Cause.** A stream without a mark counted as the numbered sender's, and a 409 marks nothing.

**Failed attempt** (`new_sender_continues_unmarked_stream`). A batch with sequence 1 and no stated source that would get 409 from a stream without a numbered mark began `@numbered`. Another tester showed that
this also moved an existing numbered sender, whose exact retries were then stored twice: a stream of 0.5.0 does not tell which kind of batch took a number. It was undone, since a refusal doubles nothing.

**Rejected.** Moving at a conflict of any number would turn the 409 of an old numbered sender into a lasting 503.

**Cost.** None. The sender continues once it resends from the expected sequence.

**Test.** `TestNewSenderAfterAnUpgradeIsNotMovedInMidStream` and `TestNewSenderWhoseBatchOvertakesItsFirstAfterAnUpgradeIsStored` are expected to fail.
