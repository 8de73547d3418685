# Numbered batches without a source blocked their sender

Status: limit

Found by an independent model tester. Batch 1 was a heartbeat, and batch 2 had one host's logs. Batch 2 got 503 with
`X-Expected-Sequence: 1` on every attempt.

**Cause.** Each batch derives its own source, so the two went to different streams.

**Fix.** An empty batch that would begin a stream, or that continues none, gets 400, and every such refusal names
`X-Source-Id` as the remedy. The sender's first batch with records then has sequence 1.

**Failed attempt.** Letting batch 2 continue `@unnamed`
[put it in another sender's stream](senders-unnamed-stream-takes-other-sender.md).

**Remaining.** If batch 1 names host a or no single host, and batch 2 host b, batch 2 gets 503, now with the cause. It is indistinguishable
from the overtaking second batch of host b. Routing by session alone would merge the streams of hosts that use the same
session name.

**Cost.** A sender without `X-Source-Id` cannot begin with a heartbeat, even if its batches never name one host.

**Test.** `TestNumberedBatchesWithoutASourceDoNotBlockTheirSender`.
