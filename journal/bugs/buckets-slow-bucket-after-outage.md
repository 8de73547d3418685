# A slow bucket stayed unreadable after a short outage

Status: fixed

**Found by** an independent model tester.

**Symptom.** After an outage of 5 s, every cold read of a bucket that answers in 1.2 s got 503 for 17 s more.

**Cause.** During an outage a read had one attempt of 1 s, whose timeout counted as a further failure.

**Fix.** That attempt can take twice the endpoint's recent latency, up to 4 s.

**Test.** `TestReadsOfASlowStoreResumeRightAfterAnOutage`.
