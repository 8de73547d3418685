# Numbered batches without a source blocked their sender

Found by an independent model tester. Batch 1 was a heartbeat, and batch 2 had one host's logs. Batch 2 got 503 with
`X-Expected-Sequence: 1` on every attempt.

**Cause.** Each batch derives its own source, so the two went to different streams.

**Fix.** If the stream of the derived source has not begun after the wait for a gap, the batch continues `@unnamed` of
its session. An empty batch that continues no stream gets 400, and every such refusal names `X-Source-Id` as the remedy.

**Remaining.** If batch 1 names host a and batch 2 host b, batch 2 gets 503, now with the cause. It is indistinguishable
from the overtaking second batch of host b. Routing by session alone would merge the streams of hosts that use the same
session name.

**Cost.** Each batch that continues `@unnamed` in this way waits 1 s.

**Test.** `TestNumberedBatchesWithoutASourceDoNotBlockTheirSender`.
