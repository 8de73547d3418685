# A damaged restored object stopped a stream

Status: fixed

**Found by** an independent model tester.

**Symptom.** In a restored cluster, a new batch with the time and service of a corrupt, missing or truncated object got 503 or no answer until an
operator accepted the loss, and its stream stopped with it.

**Cause.** The search for a resend among the restored rows turned every error into 503, and waited for the retry timeout of a missing
object.

**Fix.** Every search for stored rows has one rule: a damaged part or manifest file has no rows, and the search continues with the next. An object is damaged
if it is corrupt, or if the node has found it missing or too short for `retry_timeout` at a location that has the cluster's marker. Until then the batch gets 503
at once, unless the other parts have all its rows.

**Failed attempts.** Ending the search at a corrupt object, and taking one 404 for a loss, which a mistyped URL also causes, both stored resends twice.
Refusing the batch until the loss was accepted left the stream stopped. Dropping the search would double every resend after a restore.

**Cost.** One more request for each candidate object. If a damaged object returns, as in a cluster that was started on an unfinished copy of its bucket, the
rows that were resent meanwhile exist twice.

**Tests.** `TestDamagedRestoredObjectStopsNoBatch`, `TestDamagedManifestFileHidesNoOtherRestoredRows`, `TestRestoredObjectThatAppearsHasItsRows` and
`TestLocationWithoutTheClustersMarkerLosesNoRestoredRows`.
