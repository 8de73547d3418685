# A damaged restored object stopped a stream

**Found by** an independent model tester.

**Symptom.** In a restored cluster, a new batch with the time and service of a corrupt object got 503 for good, and its stream with it. For
a missing object it got no answer.

**Cause.** The search for a resend among the restored rows turned every error into 503, and waited for the retry timeout of a missing
object.

**Fix.** A corrupt object has no restored rows, and the search continues with the next. For a missing object the batch gets 503 at once,
with the remedies. That takes one more request for each candidate object. A truncated object gives 503 until the operator deletes it and
accepts its loss.

Two attempts failed, because they stored resends twice: ending the search at a corrupt object, and taking a missing one for lost, which a
mistyped URL also causes.

**Test.** `TestCorruptRestoredObjectHasNoRowsAndAMissingOneIsNamed` and `TestCorruptRestoredObjectHidesNoRowsOfAnother`.
