# A span in two different batches counts twice (open)

**Found by** a review of the documented limits.

**Symptom.** A gateway batches again after a retry. Unless a query names the trace, it counts the span once for each batch.

**Cause.** The unit of deduplication is the batch. The two batches have different IDs, and can reach different shards.

**Fix.** None. [Three designs](resent-spans.md) were rejected before. These were examined against the code, and none was built, because each
breaks a promise that holds today.

| Design | What it breaks |
|---|---|
| Route each span by its trace ID, and deduplicate in the shard | A batch becomes entries of every shard. It is then neither atomic nor part of one stream's prefix, and any shard without a quorum blocks all senders. |
| Look each span up in a distributed index before the commit | A span would be dropped for a copy that another shard has not committed, or not sealed: the first is a loss, and the second a snapshot with a hole in an acknowledged batch. A transaction across shards for each batch avoids that, with the availability of the previous row. |
| Deduplicate within a shard only | It misses spread batches, which are those of gateways. Each replica also needs the same window of span IDs after a restart, but followers decode no batches. |
| Let a merge mark the later copy, from the merge's epoch on | Pins stay identical, but every snapshot before the merge still counts twice, and a later snapshot counts fewer spans than an earlier one. Rollups would have to subtract, which their maxima cannot. |
| Deduplicate each query on the coordinator | It is exact, but it moves 16 bytes per selected span: 23 GB for one hour at 400,000 spans a second, against the memory of one read. Rollups, and so investigations of a fleet, could not be used. |
| The same, only below some number of spans | The counts of adjacent ranges no longer add up to that of their union. An investigation's figures, from rollups, differ from those of its own evidence queries. |

**Workaround.** Batch before the retry queue, as the Collector does, so that a retry has the same bytes.

**Test.** The case "span in two batches" in `test/ingest/known_bugs_test.go` is expected to fail.
