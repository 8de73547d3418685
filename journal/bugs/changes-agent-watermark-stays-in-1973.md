# An application's watermark stayed in 1973

Status: fixed

Found by an independent model tester. After its agent was upgraded or got a new directory, an application sent ten
batches and paused. Every window of its service stayed incomplete.

**Cause.** The agent discarded the watermark of a batch that [overtook a missing one](clients-agent-watermark-passes-missing-batch.md),
and applied the timeout of 50 s only at the stream's next request.

**Fix.** It keeps the withheld watermarks, and each second spools a heartbeat with the highest one that passes no missing
batch. A closure discards them, since a heartbeat would reopen the stream.

**Cost.** They are in memory. If the agent restarts while it withholds one, the stream's next batch has to replace it.

**Test.** `TestWithheldWatermarkFollowsWithoutAnotherBatch`.
