# Numbered batches of changing hosts need a source

Status: limit

Found by an independent model tester. Without `X-Source-Id`, batch 1 names host a and batch 2 host b. Batch 2 gets 503
on every attempt, as in 0.3.0. A Go `Stream` with the documented empty `Source` was blocked in this way.

**Cause.** Each batch derives its own source.

**Fix for the Go client.** The response to a numbered batch has its derived source in `X-Source-Id`, and a `Stream`
states that from then on. It does not number the heartbeats before its first records, which would get 400.

**Open for other senders.** The store cannot fix it. The same requests also arise from two senders that share a session
name, when b's batch 2 overtakes its batch 1. Storing it in a's stream
[doubles it and refuses a's next batch](senders-unnamed-stream-takes-other-sender.md). Storing it in b's stream
breaks that stream's prefix, and a permanent refusal loses it. Only 503 is safe; its message names the header.

**Compared with 0.3.0.** All 125 series of three batches from a heartbeat, host a, host b, both hosts and no host were sent to both
releases, with the same number again after a 400. Every batch with records that 0.3.0 accepts is accepted. Only a heartbeat before
the first records differs: it gets 400, where 0.3.0 stored it and then refused a host's records for ever.

**Test.** `TestStreamWithoutASourceTakesBatchesOfAnyHost`; `TestKnownBugsOfDeduplication` for the open case.
