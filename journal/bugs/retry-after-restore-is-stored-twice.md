# A retry after a restore was stored twice

Status: fixed

Found by reading the documents against the promises. A backup has no batch index, so a sender that replayed its archive to refill the lost
hot and warm data doubled the cold rows.

**Rejected.** Restoring the cold index files would lose data. They move independently of the rows, so a record could answer `duplicate` to the
resend of rows that the disaster destroyed. Their shards need not exist in the new cluster either.

**Fix.** The rows decide. In a restored cluster, the leader searches the restored parts for a batch that lies within the restored times and that
[no other sender can produce](../../docs/ingest.md#deduplication). If each of its rows equals a restored row of its own in every column, the batch is
committed without rows, so that its stream advances, and is a `duplicate`.

**Failed attempt.** An independent model tester broke the first version in four ways. It decoded every host's rows at a batch's times, in any number of
searches, so 600 resends took nodes of 1 GiB to 2.1 GiB. A search now selects by origin too, and a node runs four; the peak is 553 MiB. It also
compared the name of a shared source, which depends on the shard count. It searched the new cluster's own cold parts too, and dropped a new batch that repeated their rows.
And a restarted leader without the catalog saw no restore, so a node now
marks its directory, and then waits for the catalog before a batch that is over 15 minutes old.

**Partly restored batches.** Each sender has a batch that spans the end of the cold tier. Parts keep the rows of one origin and 5 s together, so the leader
removes each such group that is restored whole, if the removed rows are unique by themselves. The log entry lists them like those of the series limit, which
needs no new format, and the response does not count them as rejected.

**Failed attempt.** A live stream with one old record in each batch stops while the bucket is down, so a batch with a record from after the import was taken for a new one.
An independent model tester showed that this doubled the restored rows of a resend with a record without a time, or from a fast clock. That is worse than a 503, so it was
undone (`TestBatchWithARecordFromAfterTheRestoreCanBeAResend`).

**Other decoder versions.** 0.3.0 attached an exemplar to another row, so its rows differed from the resend's. Both searches for stored rows now also try the
rows of each older decoder version, if they differ.

**A leader that is cut off.** It could not know of the import. `admin restore` now succeeds only once each shard's leader has it. Refusing old batches on every
leader without the catalog was rejected: it would stop backlogs in clusters that no one restores.

**Cost.** A batch with a record within the restored times reads cold blocks, is decoded up to four times, and gets 503 while the bucket is down. Clusters without a
restore, and batches with only current records, pay nothing. A restore gets 503 after 20 s while a shard has no reachable leader, and has to be repeated.

**Fixed in 0.5.0.** A backup has the batch indexes and streams of one [restore point](../restore-points.md), and each shard's log records the import. The rest of this
paragraph applies only to the backups of earlier releases. Rows are stored again if equal ones need not be a retry, such as logs with times in whole seconds. Without its ID, such a batch is the same as a new one
with equal lines. A node that has not reached the catalog since the import, and then becomes a leader, still lacks it. A partly restored batch is compared only in the
current decoder version, and a source that 0.2.0 derived differently is another origin.

`restore_by_0_3_0_recognizes_no_resend` is open too. That release does not mark the parts that it imports, and merges them with its own. Searching all cold parts
is the first version above, which dropped new batches. Its test is `TestRowsThatRelease030HasRestoredAreFound`.

**Since 0.6.0,** [one decision](../resends.md) replaces this search, and a partly stored batch stores its missing rows.

**Tests.** `TestColdTierOnSimulator`, `TestStoredRowStandsForOneEqualRow`, `TestReplicasRemoveOnlyTheIdentifiedRestoredRows`,
`TestRestoredRowsOfAnOlderDecoderVersionAreFound`, `TestRetainedRowsOfAnOlderDecoderVersionAreFound`,
`TestRestoreSucceedsOnlyOnceTheShardLeadersHaveTheImport`, `TestLeaderWithoutTheCatalogConfirmsNoImport`,
`TestRestartedLeaderOfARestoredClusterNeedsTheCatalogForAnOldBatch`, and `TestRestoredClusterLosesNoBatchThatResemblesARetry`.
