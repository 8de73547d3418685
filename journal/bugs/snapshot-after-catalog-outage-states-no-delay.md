# A snapshot after an outage of the catalog stated no delay

Status: fixed

**Found by** an independent model tester, once, on starved CPUs. A model reproduced it by pausing three of the catalog's voters for 20 s beside shards that went on acknowledging.

**Symptom.** A snapshot of a tenant with a spread sender lacked the batches of the outage, and had no `X-Snapshot-Delay-Seconds`. The requests after it had the header.

**Cause.** The delay was the age of the tenant's epoch at the newest seal. A pin or a read that had waited through the outage could precede the first seal, so both epochs were equally old. That applied to every tenant.

**Fix.** If the newest seal is over 8 s older than the request, the delay includes that time. Pins have it from cluster version 6.

**Not covered.** Another tester found that the first seals after a restart of all nodes precede the reports of the shards. For under a second, a tenant without a spread sender then lacks batches, without the header.
That is the promised delay of a shard's own sources. A header for the oldest report would give every tenant a delay, and its investigations a gap, whenever one shard has no leader.

**Rejected.** Waiting for a seal would refuse reads while the cluster time is undecided, and that seal can still lack the reports of shards.

**Cost.** None in speed or format. An investigation under such a snapshot has the gap of a held epoch. A pin on a node whose clock is up to 5 s slow can miss that much of a delay.

**Test.** `TestSnapshotBeforeTheFirstSealAfterAnOutageHasItsDelay` failed without the fix.
