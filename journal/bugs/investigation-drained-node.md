# A drained node is blamed for later failures

Status: open

**Found by** an independent model tester.

**Symptom.** A node was drained without errors. Five minutes later a share of all calls failed, and the node was the cause at 0.99, even for
shares of 8% and 35%, which one node of six cannot explain.

**Cause.** Not examined. A node that has lost its requests is probably taken for the target of the calls without a handler.

**Attempts.** None yet. The end of its requests would have to agree with the onset, and its share with that of the failures.

**Test.** `TestKnownBugADrainedNodeIsBlamed` is the expected failure.
