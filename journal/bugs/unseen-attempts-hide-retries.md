# A batch with a long backoff was never recognized as a retry

Status: fixed

Release 0.5.0 has no fingerprints: [refusals](../coverage-bounds.md#refusals) hold coverage from their start, or are a stated gap. The rest describes 0.4.0.

A lead of an independent model tester, reproduced on a cluster in 2 of 2 tenants. A batch of errors fails for 40 s without reaching the store, as
during the restart of a proxy, and then gets 429 every 35 s. From 110 s after its first refusal, its window was complete while the store was
still refusing it.

**Cause.** The leader forgot a fingerprint after the longest first backoff, 15 s. Each retry was then a new batch, and began a new period.

**Fix.** A fingerprint is kept for 50 s, the longest backoff, although it holds coverage only as long as before. A retry that is recognized
moves the start of the period back to its first refusal.

A related lead did not reproduce: a dense origin behind two load-balanced Collectors, of which one had a backlog of 180 s, stayed incomplete until
its last record had arrived, in 2 of 2 tenants.

**What remains.** Between the first refusal and such a late retry, other refusals can advance the period by up to 35 s. The failures before the
first refusal count toward the lateness bounds.

**Cost.** The leader tracks about three times as many batches, within the same limit.

**Test.** `TestRefusalAgeIsThatOfTheOldestRetriedBatch`, `TestPeriodOfRefusals`.
