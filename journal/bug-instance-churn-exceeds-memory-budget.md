# Instance churn exhausted all replicas

Found by an independent model tester. With a new instance in each log line, three nodes passed their budget within 100
s, and another tenant got 503.

**Cause.** Nothing counted the origins of a flushed table, a spill came only every 5 minutes, and headers belonged to no
tenant.

**Fix.** The origins and service names of a node's tables can take a quarter as much as its memtables. Above that, a leader
gives 429 to the batches and transfers that can add to the largest shares, and every 10 s spills what those tenants have
had idle for 2 minutes. Headers count against their tenant.

**Failed attempt.** With twice that limit, one node still reached 1,025 of 1,024 MiB. Pooled builders kept 200 MB, refused
transfers were repeated for 3.5 s, and all shards planned their spills at once.

**Cost.** Such a tenant's senders without watermarks are refused in that shard for about 3 minutes at a time, also for
known instances, which no index tells from new ones.

**Test.** `TestInstanceChurnIsRefusedUntilItIsSpilled`.
