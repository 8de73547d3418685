# A replaced agent waits for a batch that its predecessor acknowledged

A lead of an independent model tester, confirmed by a test. An application pipelines batches 11 and 12, and its agent is upgraded
from 0.3.0 when only 12 is acknowledged. The new agent sees 11, 13 and 14, and withholds watermarks for 1,024 batches. Windows are
incomplete meanwhile, or until the application starts a new session.

**Open.** The agent receives the same requests as when 12 is still being retried, and the store has no sequence numbers of that
stream to ask for. A timeout for every gap would forward a watermark past a missing batch, which is the worse fault.

**Test.** `TestWatermarkPassesABatchThatOnlyTheFormerAgentAcknowledged` is an expected failure.
