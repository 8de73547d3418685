# The reads of a burst, or of a starved cluster, could wait without end

Status: fixed

**Found by** an independent model tester (also `starved_query_has_no_deadline`).

**Symptom.** Of 200 concurrent PromQL reads, 80 had no answer after 90 s. On starved processors, single queries took over 45 s.

**Cause.** A backlog refused only new reads. Those that had arrived together kept their place in queues without a timeout.

**Fix.** The queue of PromQL has a timeout of 30 s. Any read without a response after 40 s gets 429 while reads queue on any node, except the four oldest
of its tenant. Those get it too while writes starve half of the nodes. An unconditional deadline was rejected: a large read alone would never succeed,
and a burst would be canceled as a whole.

**Cost.** A read that needs over 40 s before its first byte cannot succeed until such a starvation ends.

**Test.** `TestOnlyQueuedReadsWithoutAResponseMissTheirDeadline`, `TestRequestOfABurstWaitsForASlotOnlyUntilItsTimeout`.
