# Origins that had moved were reported as forgotten

Status: fixed

Found by reading the change that [spreads only large named sources](../spread-prefix.md#named-sources-stay-in-one-shard). For a week after a source
started or stopped being spread, investigations stated untracked origins although all delivered.

**Cause.** An origin has a copy in each stream that has carried it, and in the shard that collects those of spread batches. Only readers
join them. A spill marked the service for any idle, open copy. In 0.4.0 a host that changed its named gateway left such a copy too.

| Option | Decision |
|---|---|
| Move the origins when a lease starts or ends | Rejected. An end is no event, and it would miss a change of gateway. |
| One marker for each origin, which readers compare | Rejected. A spill must free memory. |
| List the tenant's origins before a spill | Rejected. That [took 800 MB](instance-churn-exceeds-memory-budget.md#regression). |
| **Ask every shard for newer copies, by hash** | Chosen |

**Fix.** Only the spill of an origin's newest copy marks it. The leader asks first about one origin of each service, and about the others only if that
one has moved. Shards answer from sealed or flushed entries, so no epoch lacks both the origin and the marker.

**Cost.** A spill with markers makes one or two calls to each shard, and each call scans that shard's origins without a copy. This was not measured at scale.
If a shard does not answer, the spill waits 5 minutes. A table near its limit cannot wait, and marks the origins in doubt, as do all spills before `finalize-upgrade`.

**Test.** `TestOriginThatIsNoLongerSpreadIsNotForgotten`, `TestUnreachableShardPostponesASpillUnlessTheTableIsNearItsLimit`.

**On a cluster.** With the idle time lowered to 25 s, three services moved: from anonymous batches to a named source, the reverse, and between two named sources.
A fourth lost one of five hosts. The note names the first marked service. That was a moved one without the fix, and the fourth with it. One run each.
Earlier concurrent runs of both builds agreed with each other, because they shared a port and so one cluster.
