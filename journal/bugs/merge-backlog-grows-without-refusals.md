# The merge backlog grew without refusals

Status: fixed

Found by an independent model tester. In a backfill at full speed, 1,950 of 1,973 flushed MiB stayed unmerged.

**Cause.** Only memtables and full disks refused batches.

**Fix.** The planner finds the flushed parts that have waited for 5 times `tiers.merge_delay`, and at least 30 s. While
they exceed 64 MiB per node, leaders answer 429 to the tenants that have at least a quarter of the largest tenant's
unmerged bytes. Unreachable parts and those whose merge keeps failing do not count, since no refusal would help them.
The backlog comes from the catalog, so it holds across restarts. A [rate limit](../gradual-backpressure.md) has since replaced this gate.

**Cost.** Sustained ingest is limited to the rate of merges. Each node asks the planner once a second.

**Test.** `TestMergeBacklogLimitsItsLargeTenantsUntilItEnds`, `TestUnreachablePartsAreNoBacklog`.
