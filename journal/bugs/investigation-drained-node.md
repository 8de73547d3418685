# A drained node is blamed for later failures

Status: fixed

**Found by** an independent model tester.

**Symptom.** A node was drained without errors. Five minutes later a share of all calls failed, and the node was the cause at 0.99, even for
shares of 8% and 35%, which one node of six cannot explain.

**Cause.** A call without a handler does not record its target. Both the comparison of receivers and the search for shared faults gave such calls to the
instances that had requests in the baseline and none since, whenever those had ended.

**Fix.** `localize.IsDrained` leaves out an instance whose requests had ended, beyond chance, over a minute before the first lost call started.
The minute covers the spans that a dying process has not exported.

**Test.** `TestANodeIsBlamedOnlyIfItsRequestsEndWithTheOnset`, seen failing.

**Cost.** One more aggregate in one query. A node that was drained within that minute is still blamed, because its death gives the same data.
