# An agent that was upgraded before the nodes doubled retries

Status: fixed

A lead of an independent model tester: 63 batches were stored twice. An application with its own watermarks moves from the agent's
source to one of its own at the upgrade, and nodes of 0.3.0 ignore `X-Former-Source-Id`.

**Fix.** Until a response shows a finalized cluster, and for 15 minutes after its start, the agent first sends an empty batch with
the same ID to its own stream. Every release answers 409 if that ID has had records. The agent then forwards only the watermark.

**Cost.** One more round trip for each such batch. A retry that is over 10 minutes late, or a batch that 0.3.0 spread, still needs upgraded nodes.

**Test.** `TestRetryAcrossTheUpgradeOfAnAgentIsRecognizedByRelease030`. Real nodes and an agent of 0.3.0 stored each record once.
