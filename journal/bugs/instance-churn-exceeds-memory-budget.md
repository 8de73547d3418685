# Instance churn exhausted all replicas

Status: fixed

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

## Regression

The same workload later took a node to 1,368 MiB in 2 of 2 runs, at the first spill after 2 minutes. The build of the
first fix peaked at 950 MiB beside them.

**Cause.** Since [the fix of false markers](replaced-origins-are-reported-as-forgotten.md), a spill first lists the
tenant's origins. Heap profiles showed 800 MB of partition views and judgements for 520,000 instances, outside the
budget. Several shards listed at once, under different epochs. The new fields of origins and headers were not the cause.

**Fix.** A spill first counts the tenant's instances in all shards, from their hashes, with the new RPC method
`coverage.instances`. It lists them only if that takes at most 8% of the budget, and a node serves one such listing at a
time. A count of its own shard would miss a tenant that is large in the others.

**Cost.** Above 86,000 instances for each GiB of a node, a spill marks every service of which it forgets an open origin.
Their investigations then have the gap about forgotten origins, even if those had successors.

**Test.** `TestSpillListsNoTenantWhoseInstancesExceedTheMemory`, `TestListingsForSpillsRunOneAtATime`.
