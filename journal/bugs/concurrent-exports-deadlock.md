# Concurrent exports waited for each other's memory, until one was aborted

Status: fixed

**Found by** an independent model tester, once. 32 exports of 164 MB through two nodes of 1 GiB repeated it in one of two rounds.

**Symptom.** All exports of a node stalled for 30 s, and then one ended with a connection error.

**Cause.** An export that waited for the memory of its next page kept its free buffers and the slices that it had read ahead. Together those
filled the tenant's share.

**Fix.** After a refusal, an export releases both, and reads those slices again in pages. 128 of 128 exports then completed, without a stall.

**Test.** `TestStreamWaitsForMemoryWithoutHoldingAny`.
