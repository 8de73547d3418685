# The log filled the followers' disks, and the cluster stayed down

Status: fixed

Found by an independent model tester. In a bucket outage, a leader with a larger disk accepted batches that it could not
flush, until both followers had no free byte. Freeing space needs the catalog, which needs their logs.

**Cause.** Backpressure looked only at the leader's disk.

**Fix.** A leader refuses batches while full disks leave its shard without a majority of voters that have room. The
space that parts leave for the log then stays free for the catalog. The status reports such shards. A cluster whose
disks are already completely full still needs an operator to free some space.

If the log alone had passed the reserve, writes still never resumed (2 of 2 runs), because an idle log keeps its released
segments for reuse. They now count toward the reserve.

**Cost.** With one voter full and another full or down, a shard answers 503 even if it could flush to the bucket.

**Test.** `TestLeaderRefusesBatchesThatWouldFillBothFollowers`, `TestAssess`, `TestSpareLogSegmentsCountTowardTheReserve`,
`TestSpareSegmentsAreReported`.

The last two fail without their fix. Neither noticed a Raft host that does not pass the report on; `TestStalledGroupDoesNotPinTheLog` now does.
