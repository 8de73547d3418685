# The reads of a burst could wait without end

Status: fixed

**Found by** an independent model tester.

**Symptom.** Of 200 concurrent PromQL reads, 80 had no answer after 90 s.

**Cause.** A backlog refused only new reads. Those that had arrived together kept their place in queues without a timeout.

**Fix.** The queue of PromQL has a timeout of 30 s. Any read without a response after 40 s gets 429 while its tenant has a backlog on the
node, except the four oldest. An unconditional deadline was rejected: a large read alone would never succeed, and a burst would be canceled
as a whole. A read that waits for a starved node other than its coordinator still has no deadline.

**Test.** `TestOnlyQueuedReadsWithoutAResponseMissTheirDeadline`, `TestRequestOfABurstWaitsForASlotOnlyUntilItsTimeout`.
