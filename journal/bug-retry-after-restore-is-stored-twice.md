# A retry after a restore was stored twice

Found by reading the documents against the promises. A backup has no batch index, so a sender that replayed its archive to refill the lost
hot and warm data doubled the cold rows.

**Rejected.** Restoring the cold index files would lose data. They move independently of the rows, so a record could answer `duplicate` to the
resend of rows that the disaster destroyed. Their shards need not exist in the new cluster either.

**Fix.** The rows decide. In a restored cluster, the leader searches the restored parts for a batch that lies within the restored times and that
[no other sender can produce](../docs/ingest.md#deduplication). If each of its rows equals a restored row of its own in every column, the batch is
committed without rows, so that its stream advances, and is a `duplicate`.

**Failed attempt.** An independent model tester broke the first version in four ways. It decoded every host's rows at a batch's times, in any number of
searches, so 600 resends took nodes of 1 GiB to 2.1 GiB. A search now selects by origin too, and a node runs four; the peak is 553 MiB. It also
compared the name of a shared source, which depends on the shard count. It searched the new cluster's own cold parts too, and dropped a new batch that repeated their rows.
And a restarted leader without the catalog saw no restore, so a node now
marks its directory, and then waits for the catalog before a batch that is over 15 minutes old.

**Cost.** Such a batch reads cold blocks, and gets 503 while the bucket is down. Clusters without a restore, and current batches, pay nothing.

**Open.** A batch is stored whole if only some of its rows were restored, or if equal rows need not be a retry, such as logs with times in whole seconds.
Without its ID, the second kind is the same as a new batch with equal lines. Removing only the restored rows of the first would need a log entry
that lists them without counting them as rejected.

**Tests.** `TestColdTierOnSimulator`, `TestStoredRowStandsForOneEqualRow`,
`TestRestartedLeaderOfARestoredClusterNeedsTheCatalogForAnOldBatch`, and `TestRestoredClusterLosesNoBatchThatResemblesARetry`, which ends in the expected failure.
