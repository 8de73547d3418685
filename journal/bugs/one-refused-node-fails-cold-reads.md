# One node that the bucket refused failed all cold reads

Status: fixed

Found by an independent model tester. The bucket answered one of three nodes with 403, as for a wrong clock. Cold reads
got `misconfigured` from the other two as well.

**Cause.** The dispatcher assumed that every node would get the same refusal.

**Fix.** A refused task goes to up to two other nodes. The error is final, without retries, once they are refused too.

**Test.** `TestColdReadAvoidsANodeThatTheBucketRefuses`, `TestColdReadIsNotRetriedIfTheBucketRefusesEveryNode`.
