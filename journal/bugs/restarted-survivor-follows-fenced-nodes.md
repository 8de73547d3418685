# A restarted survivor followed the catalog of the fenced nodes

Status: fixed

**Found by** a model: `TestFencedNodesStateTheBatchesThatTheyHaveAcknowledgedSince` failed in about one run of four.

**Symptom.** A survivor of `admin recover` restarted while the lost nodes ran. It sometimes never fenced them, and no longer knew of its own recovery.

**Cause.** Before its replica had a leader, the node asked any seed for the catalog, and copied the state of the lost side. That had the higher index, so it also hid the replica's.

**Fix.** A node asks no other until its replica has replayed its log, and then none that is fenced. After a recovery, it uses a seed only once an announcement has given its ID.

A node without a replica of the catalog knew no fenced node at its start (`survivor_without_catalog_follows_fenced_nodes`). Every node now saves them in `fencing.json`, within a second of
learning of them. One that was down throughout the recovery has nothing to save.

**Cost.** One more file in the data directory.

**Test.** `TestFencedNodesAreNeverAskedForTheLeader`, and 24 of 24 runs of the test above. `TestRestartedNodeWithoutTheCatalogAsksNoFencedNode` was an expected failure; it shows only whom the node asks.
