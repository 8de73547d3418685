# The audit dropped records on a healthy cluster

Status: fixed

**Found by** an independent model tester.

**Symptom.** At 1,350 requests of 5 KB a second, 141 of 24,000 records went only to the node's log.

**Cause.** The sender slept for a second even when its queue was nearly full.

**Fix.** It sends as soon as a batch is full. While the cluster stores records, a request waits up to a second for space in the queue.

**Cost.** A request can wait up to a second while the queue is full.

**Test.** `TestBurstOnAHealthyClusterLosesNoRecord`.
