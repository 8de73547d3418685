# A restart of all nodes at full load did not recover (not reproduced)

Status: open

- **Found by:** A model, in a run at full load.
- **Symptom:** See [rollup recovery](../rollup-recovery.md). Replicas fell behind, and their rebuild starved flushes and
  merges.
- **Cause:** Not known beyond that entry.
- **Fix:** None that is known to work. One run tried three nodes with one processor and 2 GiB each, 1,500 services on
  4,500 hosts, and about 125,000 records a second, on a busy machine. All nodes were killed twice for 20 s. The cluster
  recovered with exact counts and complete rollups, within 1,812 MiB a node. One investigation got no answer within 60 s
  on the way. Rebuild steps that exceed their memory are now divided, which removes one way not to recover.
  Six nodes at 2% of the full load recovered from two such restarts, with a slowest investigation of 32 s. At 4%, on a starved machine,
  they were overloaded before the first restart, and had not caught up a minute after the load's end. Rollups were complete, and requests ended within 34 s.
- **Test:** `TestClusterRecoversFromRestartsOfAllNodesUnderLoad` asserts the recovery at a small load. None shows the bug. It needs replicas that catch up more slowly than 24 machines ingest. Scaled-down runs on one machine recover
  with 0.3.0 too, so they cannot tell a fix from none, and a test that forced the lag would assert a speed.
  `TestBackgroundRebuildPausesWhileReplicasLag`, `TestLaggingReplicasCatchUpFromFlushes` and `TestOwnersShareTheSummariesOfBlocks` cover the
  changes that were made for it.
