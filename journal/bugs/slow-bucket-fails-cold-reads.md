# A slow but working bucket failed cold queries

Status: fixed

**Found by** an independent model tester.

**Symptom.** With a latency of 2 to 6 s, every query got 503 after 8 s. The fault came with the fix for reads that hung.

**Cause.** A query's timeout for an object was a fixed 4 s.

**Fix.** The timeout is three times the slowest recent success, between 4 and 10 s. The probe supplies a sample every 30 s.

**Test.** `TestQueryWaitsLongerOnlyForAStoreThatIsSlowButWorking`.
