# The client hung on a paused node

Status: fixed

**Found by** an independent model tester.

**Symptom.** With one node paused and the other URL briefly refusing connections, a query with a retry timeout of 30 s still ran after 45 s.

**Cause.** A waiting attempt was abandoned only for a node that was up, and nothing probed the others.

**Fix.** A waiting attempt probes the nodes that are down. After `RetryTimeout`, it also ends if its node fails a probe and there is no
other.

**Test.** `TestRequestLeavesASilentNodeOnceADownNodeReturns`, `TestRequestToTheOnlyNodeEndsIfItIsSilentAfterTheRetryTimeout`.
