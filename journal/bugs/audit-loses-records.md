# A crash, a lost disk or a long outage loses audit records

Status: open

**Found by** a review of the documents.

**Symptom.** Requests succeed, and their records are missing.

**Cause.** Only changes and large responses waited for the spool, and the queue has a limit.

**Fix.** Every response now waits until its record is on the disk, so a crash loses none of a request that has returned data. That costs a shared fsync for each read.
A lost disk and a full queue remain. Both need a request to fail, or to wait for the cluster, if its record cannot be stored, which would also refuse the
commands that end an outage. An overflow to disk would only move the limit, and was not built.

**Test.** `TestEveryReadIsInTheSpoolBeforeItsResponse`. `TestLongOutageLosesNoRecord` is expected to fail.
