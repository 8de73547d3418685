# A gateway's batch waited for the shard of another host

Status: fixed

**Found by** an independent model tester.

**Symptom.** After four batches of a host whose shard then lost its quorum, the batches of every other host on that connection got 503.

**Cause.** Only the predicted shard's leader could correct a prediction.

**Fix.** A retryable failure ends the prediction, and after a 503 the node derives the source and delivers the batch there. That one request takes up to 3.5 s.

The second delivery also forgot the attempts of the first, so a 429 could follow a stored batch. It is now a 503. And `X-Source-Id` could name a shared
source, which now gets 400; a host of such a name names no source.

**Cost.** The one slow request stated above. Some refusals are 503 instead of 429, and an `X-Source-Id` that starts with `@shared-` gets 400.

**Test.** `TestUnavailableShardDelaysOnlyItsOwnSource`, `TestRateLimitAfterAnUnknownOutcomeIsUnavailable`, `TestSenderCannotNameASharedSource`.
