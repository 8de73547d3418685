# A shard without a quorum failed the reads of all tenants

Status: open

Found by an independent model tester. With two replicas of a shard down and the third restarted, a tenant without a
source in it got 503.

**Cause.** Every plan had the unflushed log range of every shard.

**Fix.** From cluster version 4, a report and an epoch have a 64-bit Bloom filter of the tenants with unflushed rows in
each shard, and a plan omits the other shards.

**Remaining.** A tenant still depends on such a shard with a probability of 0.2% if 3 others have rows in it, 5% with
10, and 43% with 30. Coverage and rollups read every shard's history.

**Cost.** 9 bytes for each shard and epoch.

**Test.** `TestPlanOmitsTheLogOfAShardWithoutRowsOfTheTenant`.
