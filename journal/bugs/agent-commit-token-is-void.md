# The agent returned a commit token that guaranteed nothing

Status: fixed

**Found by** an independent model tester.

**Symptom.** The token was always `c1-0-0`, and 10 of 10 snapshots created with it lacked the batch.

**Cause.** The handler formatted the zero position of a spooled batch.

**Fix.** The agent returns neither a token nor a sequence.

**Test.** `TestAgentReturnsNoCommitToken`.
