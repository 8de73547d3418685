# A shard with a quorum refused writes for lack of its batch index

Status: limit

Found by an independent model tester. New batches got 503 while the two nodes with an index file were down, or while the
file was in an unreachable bucket.

**Cause.** A new batch is checked against the recent and the untimed index files, which are placed like parts.

**Fix.** Every replica keeps a copy of those files in `batch-index/`. A lookup reads files concurrently, and after a
flush continues with only the new ones.

**Rejected.** Storing a batch unchecked would duplicate retries. Keeping all files on the replicas takes 50 GB a day at
full load. **Remaining.** A batch that is over 15 minutes old and not its source's newest can be a retry, and needs the
file of its time. Since write-through, a file younger than `tiers.warm` has two disk copies and an object, so neither two lost nodes nor an outage of the bucket blocks
it. An older one is only in the bucket, like its rows. Nothing else can tell whether the batch is a retry, so it gets a retryable 503 during an outage.

A Bloom filter of the cold files on each replica would admit most new late batches. At 10 bits a key it is 5% of those 50 GB a day, about 1 TB for 13 months, and its false positives would still stop
ordered streams, so it was not built. The wait ends with the outage, without an operator.

**Cost.** Up to 1 GiB of disk outside `disk_capacity_bytes`; 16 to 32 bytes for each batch of the last 15 minutes, and
each untimed one.

**Test.** `TestRestartedReplicaTakesNewBatchesWithoutTheFileStore`, `TestSearchContinuesAfterAFlushWithOnlyTheNewFiles`.
