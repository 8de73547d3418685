# A damaged restored object stopped a stream

Status: limit

**Found by** an independent model tester.

**Symptom.** In a restored cluster, a new batch with the time and service of a corrupt, missing or truncated object got 503 or no answer until an
operator accepted the loss, and its stream stopped with it.

**Cause.** The search for a resend among the restored rows turned every error into 503, and waited for the retry timeout of a missing
object.

**Fix.** The search continues with the next part, and answers at once. If a row that it has not found can be in the damaged part, the batch gets 503 with the
step that accepts the loss. Its stream therefore still stops until an operator acts; see [the reason](returned-part-doubles-resent-rows.md).

**Failed attempts.** Ending the search at a corrupt object, and taking one 404 for a loss, which a mistyped URL also causes, both stored resends twice.
So did skipping an object that was corrupt, or missing for `retry_timeout`, once it returned. Dropping the search would double every resend after a restore.

**Cost.** One more request for each candidate object.

**Tests.** `TestDamagedObjectStopsOnlyItsBatchesUntilItsLossIsAccepted`, `TestDamagedManifestFileHidesNoOtherRestoredRows`, `TestRestoredObjectThatAppearsHasItsRows` and
`TestLocationWithoutTheClustersMarkerLosesNoRestoredRows`.
