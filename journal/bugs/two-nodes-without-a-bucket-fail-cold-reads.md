# Two nodes without a route to the bucket failed half of all cold reads

Status: fixed

**Found by** an independent model tester, in the fix that [ends cold reads after 3 s](cold-reads-hang-in-an-outage.md).

**Cause.** The second node was the last if it had waited for over a second. A node that knows of its outage waits slightly longer than that, so no third was asked.

**Fix.** The bound is 1.5 s, for which a node waits only at the start of an outage.

**Test.** `TestColdReadReachesAThirdNodeAfterTwoKnownOutages`.
