# One lost batch index object refused every new stream

Status: limit

**Found by** an independent model tester (`accepted_index_loss_blocks_new_batches`). 0.5.0 has it.

**Symptom.** After a restore and the accepted loss of one untimed index object, every batch of a new stream got 503, in all tenants.

**Cause.** The first batch of a stream looks for its spilled sequence in the untimed files. Any search of such a lost file failed while any restored part survived.

**Fix.** The batch decides, not the file: one with a timestamp, without records or without an identity passes. A numbered one that is older than the last spill is then looked up by its content, because its stream
can have been set back. Any other batch is refused only while a part of its tenant, signal and services survives.

**Why that rest stays** (`lost_index_refuses_untimed_batches`). The lost file was the only record of such a batch's ID and of the time that its rows got. Equal lines without a time are usual, so no stored row
tells a retry from a new batch. An idle numbered stream of that file expects 1 again, since skipping its gap would let any new stream begin without its first batch.

**Cost.** One more lookup in the cached untimed files for a numbered batch that is older than the last spill.

**Test.** `TestLostUntimedIndexStopsNoNewStreamAndDoublesNoRetry` failed without either half of the fix. `TestNewUntimedBatchIsStoredBesideALostIndex` is expected to fail.
