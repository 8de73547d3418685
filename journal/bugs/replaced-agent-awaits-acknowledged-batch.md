# A replaced agent waits for a batch that its predecessor acknowledged

Status: fixed

A lead of an independent model tester, confirmed by a test. An application pipelines batches 11 and 12, and its agent is upgraded
from 0.3.0 when only 12 is acknowledged. The new agent sees 11, 13 and 14, and withheld watermarks for 1,024 batches. Windows were
incomplete meanwhile, or until the application started a new session, and its closure was refused.

**Cause.** The agent receives the same requests as when 12 is still being retried, and the store has no sequence numbers of that
stream to ask for. No rule can therefore be right at once in both cases.

**Fix.** A gap closes after 15 minutes if a predecessor can have filled it: the agent had no record of the stream, and no batch
below the gap has a watermark after the agent's start. Every other gap holds the watermark as before.

**Cost.** Windows are incomplete for those 15 minutes. A batch that is retried for longer, while the same agent accepts its
successors, is a late record. That is the longest lateness bound, and three times as long as a Collector retries.

**Test.** `TestWatermarkPassesABatchThatOnlyTheFormerAgentAcknowledged`.
