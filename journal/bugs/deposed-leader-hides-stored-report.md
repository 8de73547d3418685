# A deposed leader made a stored report get 404

Status: fixed

Found by an independent model tester. A report that a shard's new leader had stored got 404 once the old leader resumed.

**Cause.** The read took the old leader's advancing report time as proof that the commit token was foreign.

**Fix.** A report is [dated under confirmed leadership](deposed-leader-ends-held-epoch.md), so the read gets 503.

**Test.** `TestLeaderWithoutFollowersDoesNotAdvanceItsReportTime`.
