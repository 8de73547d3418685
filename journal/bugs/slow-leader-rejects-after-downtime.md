# A leader with a slow clock rejected current records after downtime

Status: fixed

Found by an independent model tester. After 3 hours of downtime, one clock resumed at the time of the shutdown. In the
first moments, its node answered current batches with 400 or rejected their records.

**Cause.** The latest accepted time came from the node's clock and the catalog's times, all of them old. A rejection
became retryable only if the node had no catalog at all.

**Fix.** It is retryable while the cluster time is unknown, and the latest accepted time also follows that.

**Test.** `TestSlowLeaderRejectsNoCurrentRecordAfterDowntime`.
