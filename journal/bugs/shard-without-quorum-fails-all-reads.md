# A shard without a quorum failed the reads of all tenants

Status: fixed

Found by an independent model tester. With two replicas of a shard down and the third restarted, a tenant without a
source in it got 503.

**Cause.** Every plan had the unflushed log range of every shard.

**Fix.** From cluster version 4, a report and an epoch have a 64-bit Bloom filter of the tenants with unflushed rows in
each shard, and a plan omits the other shards.

**Second fix.** That filter had 43% false positives with 30 tenants. For 5 to 512 tenants, a report now also has a 16-bit hash of each, which gives 0.05%.
Only the newest is kept, in the shard: it covers every earlier cut, and a copy in each pinned epoch could take 100 kB. Coverage and rollups still read every shard's history.

**Cost.** 9 bytes for each shard and epoch.

**Test.** `TestPlanOmitsTheLogOfAShardWithoutRowsOfTheTenant`.
