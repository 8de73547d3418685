# A node remembered the loss of an object that had returned

Status: fixed

**Found by** an independent model tester (`returned_index_stays_lost`, `repeated_erasure_skips_returned_part`). 0.5.0 has it.

**Symptom.** All objects were back, and the key that accepts their loss was deleted. Retries without timestamps were still stored again or got 503, and a repeated erasure skipped the returned part.

**Cause.** Each node remembered a lost object until it looked that up itself, which only the planner did, and only for parts with rows. The batch index also cached an empty substitute for good.

**Fix.** Only the catalog's absence holds without a lookup. Each other call for a lost object looks it up again. The searches of the batch index share one lookup for a second, or until a part returns.

**Cost.** While an index object is lost, the batches that need it cause one lookup a second for it, and wait up to 2 s for a bucket that does not answer.

**Test.** `TestIndexIsReadAgainOnceItsObjectReturns` failed with a substitute that is never rechecked, and `TestEachNodeForgetsALossOnceItsObjectReturns` without the lookup of `forgetReturnedObjects`.
