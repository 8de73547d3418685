# A span in two different batches counts twice (open)

Status: limit

**Found by** a review of the documented limits.

**Symptom.** A gateway batches again after a retry. Unless a query names the trace, it counts the span once for each batch.

**Cause.** The unit of deduplication is the batch. The two batches have different IDs, and can reach different shards.

**Fix.** None. Two prototypes were built, and removed after these measurements. Three nodes of 1 GiB with 8 shards, on a busy machine, received batches of 5,000 spans of
8 hosts from one gateway, which sent 4% of the spans again in other batches. The table has the median of three counts under a pin.

| Distinct spans | Today | All identities on the coordinator | Identities in slices of 200,000 rows |
|---|---|---|---|
| 100,000 | 104,000 in 5 ms | Exact in 0.26 s | Exact in 0.12 s |
| 400,000 | 416,000 in 7 ms | Exact in 1.6 s | Exact in 0.96 s |
| 1 million | 1,040,000 in 6 ms | 400, for memory | Exact in 0.97 s |
| 3 million | 3,120,000 in 13 ms | 400, for memory | Exact in 5.2 s |

- Slices are exact and repeat under a pin, since the copies of a span share their end. But they read 0.6 million spans a second, and the target load is 0.4 million.
  A count of the last 15 minutes would take 10 minutes, so ordinary queries would time out, whether or not any span was resent.
- Rollups still had 3,120,000, so the services page and investigations disagreed with the queries that they cite as evidence.
- Only 10 of 120 resent batches reached the shard of their first copy, as chance predicts. A gateway's large batches are spread by their content, so removing copies
  within a shard, which is safe for pins, would leave about seven in eight.

[Three designs](../resent-spans.md) were rejected before. So were these, because each breaks a promise that holds today.

| Design | What it breaks |
|---|---|
| Route each span by its trace ID, and deduplicate in the shard | A batch becomes entries of every shard. It is then neither atomic nor part of one stream's prefix, and any shard without a quorum blocks all senders. |
| Look each span up in a distributed index before the commit | A span would be dropped for a copy that another shard has not committed, or not sealed: the first is a loss, and the second a snapshot with a hole in an acknowledged batch. A transaction across shards for each batch avoids that, with the availability of the previous row. |
| Deduplicate within a shard only | It misses spread batches, which are those of gateways. Each replica also needs the same window of span IDs after a restart, but followers decode no batches. |
| Let a merge mark the later copy, from the merge's epoch on | Pins stay identical, but every snapshot before the merge still counts twice, and a later snapshot counts fewer spans than an earlier one. Rollups would have to subtract, which their maxima cannot. |
| Deduplicate each query on the coordinator | It is exact, but it moves 16 bytes per selected span: 23 GB for one hour at 400,000 spans a second, against the memory of one read. Rollups, and so investigations of a fleet, could not be used. |
| The same, only below some number of spans | The counts of adjacent ranges no longer add up to that of their union. An investigation's figures, from rollups, differ from those of its own evidence queries. |

**Workaround.** Batch before the retry queue, as the Collector does, so that a retry has the same bytes.

**Test.** The case "span in two batches" of `TestKnownBugsOfDeduplication` is expected to fail.
