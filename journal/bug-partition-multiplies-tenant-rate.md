# Each side of a partition admits a tenant's whole rate

Open. Found by reading the documents against the promises. It loses nothing, and memory and backlog limits still apply on
each node.

**Why no rule is right.** A side that can commit cannot tell whether the other side is idle or receives the tenant's whole
rate. To keep the sum within the rate in the second case, it must admit only a share. In the first case it then refuses a
tenant that is within its rate, for example one whose only source is in a shard of this side.

**Rejected.** Shares by the number of shards that each side leads would bound the sum, and need no knowledge of the other
side. But a shard without a quorum looks the same, so any such fault would also cut the rate in the healthy shards, and
each refusal [delays coverage](../docs/ingest.md#complete-windows). The same holds for `max_series`, whose rejections are
permanent.

**Test.** `TestSidesOfAPartitionShareTheRate`, an expected failure.
