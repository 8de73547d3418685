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

## Fencing the bucket

Lost nodes that run on behind a partition have a catalog that merges parts and deletes their objects. With three of five nodes cut off for 330 s and a
hot tier of 40 s, the survivors lacked 74 parts, against 5 after 10 s. Their catalog would have listed the deleted objects without a gap.

| Option | Decision |
|---|---|
| A new cluster ID, as in a restore | Rejected. It is in every data directory and connection. |
| Conditional writes | Rejected. They guard no deletion of another key, and the store can be eventually consistent. |
| A marker per recovery that fails the old side's backups | Not enough. That side would still acknowledge batches. |
| **A marker per lost node, at which it exits** | Chosen. A node looks only while it misses a member, which a fenced one always does. |

The fence cannot undo earlier deletions. Each follows two backups, so a backup beyond the survivors' index reveals them, and only the objects that it omits
need a lookup. In that run, the recovery took 34 s instead of 2 s, and all three nodes had exited when checked 30 s later. Their merged objects still have those rows.
Adopting them would need to know which inputs each has replaced, which no backup records, so the command points to a restore instead.

## Resends and backfills

A stream records the ranges that it has skipped, and their resends go to the session that already stores expired batches again. Accepting every unknown payload under
a used sequence would have needed no format change, but would have ended the 409 for real conflicts on that shard for good.

Nothing bounds the times of a backfill that was lost whole. Calling all earlier windows `lost` would leave no baseline for investigations, so they are `estimated`.
A backfill of which a survivor has a recent batch extends the gap itself.
