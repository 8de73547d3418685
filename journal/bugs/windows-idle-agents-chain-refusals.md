# The heartbeats of idle agents chained separate refusals

Status: fixed

Found by an independent model tester. A tenant with two idle agents was over its rate for 9 s of every 30, and a healthy
service stayed 7 minutes behind.

**Cause.** The fingerprint of a refused batch was that of its body, so all heartbeats were retries of one batch.

**Fix.** It includes the source, session, sequence and batch ID.

**Test.** `TestHeartbeatsHaveDistinctFingerprints`.
