# Unfinished headers took a node past its budget, without a key

Status: fixed

**Found by** an independent model tester.

**Symptom.** 8,000 connections with 250 KB of headers each took a node of 1 GiB to 2,051 MiB.

**Cause.** Memory was reserved only after parsing and authentication.

**Fix.** `api.ConnectionLimiter` counts each connection without an admitted request, and what it has read. Above 4% of the budget it closes
the oldest, first those with large headers. Refusing new connections was rejected, since stalled ones could then exclude everyone. The peak
is now 461 MiB. Cost: a node of 1 GiB keeps about 2,000 idle connections.

**Test.** `TestConnectionsWithoutARequestAreLimited`.

**Second attempt.** On a busy machine the script still failed in two of three runs, because evicted connections stopped counting while their goroutines
went on reading. Their reads now fail at once, and large unfinished requests wait while the evicted ones hold more than the limit. Four runs then peaked at
598 to 833 MiB of 1,024. `TestEvictedConnectionsHoldBackLargeRequestsUntilTheyEnd`.

**Third attempt.** Under load, two of four runs still reached about 1,300 MiB, apparently of garbage. An evicted large request now counts for 250 ms after its
end, which bounds the allocation rate. Six runs peaked at 224 to 297 MiB.
