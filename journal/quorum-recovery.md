# Recovering a group without a majority

**Problem.** The only remedy for a lost majority was a new cluster, which discarded every intact disk.

| Question | Choice | Rejected |
|---|---|---|
| Which entries of the survivor count? | All. The tail is probably acknowledged. | Only the committed ones, which loses more. But a log whose commit index is below the last flush is dropped, because its tail can differ from the flush. |
| Where does the catalog restart? | At the newest replica or node's copy, by term and index | Always a replica: a node's copy can be ahead, and never takes back a command. |
| Which snapshots end? | All | Only those with lost rows. That needs the term of every cut, and lost parts affect old epochs too. |
| How do caches forget lost rows? | Epoch numbers jump, and rollups, coverage and added-row plans check `RecoveryEpoch` or the shard's recovery index. | Restarting every node, which stops healthy shards and can start a new wait for voters. |
| What fences old voters? | The membership, and the answer to their polls | A high term alone: the old majority adopts it, elects a leader above it, and stops the survivor as diverged. |
| How do numbered streams resume? | The lowest waiting batch skips the lost ones. | A new session, which only the agent starts by itself. |

## Wrong guesses

- Rollup gaps over the lost times seemed enough. A counter's next increase still used the lost point as its predecessor.
- The gap first began at the shard's last report. An independent test lost records of senders that were minutes behind, so it now also
  reaches back to each tenant's oldest open watermark. The times of late records without a watermark stay unknown.
- A lost part that only a pin reads was no reason for a recovery, so that snapshot failed for its whole lease.

In that test, on nine machines, the catalog and the shards restarted in 1 s, and no row was doubled.
