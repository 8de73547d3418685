# Each side of a partition admitted a tenant's whole rate

Status: limit

Found by reading the documents against the promises. Nodes subtract each other's usage reports from their token buckets, and a
partition stops the reports.

**Fix.** A node that admits a tenant with a rate pings the others once a second. It leaves one share of the rate to each shard that has a
majority of its voters among those that do not answer, because only such a shard can commit elsewhere. The shares of two sides then add
up to the rate. One unreachable node, or a side without any majority, takes nothing.

**Rejected.** Shares by the number of shards that each side leads would cut the rate at every election. The catalog's view of the nodes is
out of date on the side without its majority.

**Cost.** Two crashed nodes look like a side of a partition. While they leave some shards without a quorum, the others have only their share.

**Not changed.** Each side still counts `max_series` alone, as [documented](../../docs/protocols.md#limits) since 0.3.0. Its rejections are
permanent, so a share would lose the records of a tenant that is within its limit.

**Test.** `TestSidesOfAPartitionShareTheRate`.
