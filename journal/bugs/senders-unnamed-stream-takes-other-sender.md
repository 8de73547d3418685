# A numbered batch was stored in another sender's stream

Status: fixed

Found by an independent model tester. Two senders numbered their batches without `X-Source-Id`. A named no host and had
stored batch 1. B's batch 2 overtook its batch 1 and got 200, as A's batch 2. Its retry was stored again, and A's own
batch 2 got 409.

**Cause.** The [fix for a blocked sender](sequence-without-source-blocks-stream.md) let a batch continue `@unnamed`
if the stream of its host had not begun. Nothing shows that both have the same sender, not even a session name.

**Fix.** That rule is undone. The heartbeat that blocked the sender gets 400 instead. A batch continues `@unnamed` only
in a cluster that ran 0.2.0, and only if that release put it there too, because it has no `host.name`, `host.id`,
`k8s.pod.name` or `service.instance.id`.

**Remaining.** In such a cluster, those senders can still meet in `@unnamed` if they share a session, as in 0.2.0.

**Cost.** A stream whose first batch has records of no single host again refuses a batch of one host with 503.

**Test.** `TestOvertakingBatchIsNotStoredInTheStreamOfAnotherSender`,
`TestNumberedBatchesWithoutASourceDoNotBlockTheirSender`, `TestRetryIsLookedUpUnderTheSourceOfRelease020`.
