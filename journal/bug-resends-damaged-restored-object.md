# A damaged restored object stopped a stream

**Found by** an independent model tester.

**Symptom.** In a restored cluster, a new batch with the time and service of a corrupt or missing object got 503 for good, and its stream
with it.

**Cause.** The search for a resend among the restored rows turned every error into 503.

**Fix.** A corrupt or missing object has no restored rows, so the batch is stored. The search makes one more request for each candidate
object.

A truncated object still gives 503, until the operator deletes it and accepts its loss.

**Test.** `TestDamagedRestoredObjectHasNoRows`.
