# Restore to one consistent point

**Problem.** A backup of 0.4.0 listed whichever parts were cold. A restore lacked the last 14 days and every report, had no prefix of any source, and had no batch
identities. Write-through puts every merged part in the bucket, but a list of those is still no consistent state:

- Merges commit out of order, so a shard's merged log ranges have holes.
- A merged batch index has the keys of flushes that are not uploaded. Such a key turns a resend into a loss.
- The flushed indexes of the shards are up to 37 s apart. A spread sender has a prefix only at the cuts of an epoch.

## Options

Only the last was built. The figures of the others are estimates for the full load of 113 MB/s.

| Option | Extra upload | Why not |
|---|---|---|
| Back up whenever each shard's uploaded ranges are contiguous | None | No prefix of a spread sender. Under a merge backlog, recent flushes overtake old ones, so that state may not occur for hours. |
| Keep commit epochs in all merged rows, and filter on restore | None | Rows have them only for pinned epochs. Index records have none, and every reader of a restored part would need the filter. |
| Upload the flushes and log tails of one epoch | About 50% with one point in 2 minutes | It uploads rows that a merge uploads again a minute later. |
| **A barrier that flushes and merges do not cross** | None without a backlog | |

## Design

The catalog has one *restore point*: the cuts of an epoch that is held for no tenant. It refuses a flush across a cut, and the leader divides the flush there. The planner and the
index merges group their inputs by side. No part needs a new field for that: `AllRowsEpoch` already survives merges, and an index has its log range. A rewrite that crosses anyway
cancels the point, so a fault of a planner delays a backup and never corrupts one.

The backup is written once all shards are flushed through the cuts, and every live part on that side has an object. Its writer reads the stream tables at the cuts when the point begins,
because they are retained for only 2 minutes.

| Trap | Handling |
|---|---|
| All shards flush at once | A shard waits for its regular flush, up to 45 s. |
| A merge backlog, or a long `merge_delay` | After 90 s, the point's remaining flushes are uploaded as they are. The new cluster merges them. |
| A shard without a quorum | A follower flushes the entries that it has applied. |
| The upload of old parts takes days after an upgrade | Until its first complete point, a cluster lists the parts that have objects. The catalog then forbids that kind. |
| Another shard count | Keys are hashes and cannot be redistributed. Shards own hash ranges, so each reads the old files that overlap its own. A batch without a source is also looked up under its old `@shared-N`. |
| A restore interrupted between the import and the streams | The catalog records the file, and the next backup attempt finishes it. |
| Agents reach the new cluster first | Restored sessions count as older than all others, so they supersede none. |
| A million parts | The list has 60 MB, and takes 6.6 s to encode on a machine with a load average of 60 (`BenchmarkEncodeMillionParts`). Above 50,000 parts it is written once per point: 0.5 MB/s, or 0.4% of the uploads. Incremental lists would save that, but a backup would then be several objects with their own deletion rules. |

Origins are restored without their delivery times, which are on the old cluster's lease clock. At first they were omitted, and [alerts resolved](rule-evaluation.md#the-remaining-cases). The time since the point is a stated loss.

## Results

Three nodes with default settings ran `loadgen --scale 0.003` for 9 minutes on the simulator, once, on a shared machine. The full load was not run.

| Figure | Value |
|---|---|
| Time between points | 93 to 105 s |
| From a point to its backup | 29 to 44 s |
| Greatest age of the newest backup's point | 146 s |
| Uploads outside merges, including the batch indexes | 1.3 MB, or 0.7% of the first merges' output |
| Flushes | 134, against about 108 by the flush interval alone |
| `admin restore`, with listings that lag by 10 s | 40 s |

With a node killed about every minute, `TestRestoreWithDefaultSettingsLosesAtMostFiveMinutes` lost 113 and 117 s in two runs.

## Wrong guesses

- **The search for restored rows could be deleted.** A backup of 0.4.0 still needs it, and so does a sender that replays in a new session, which 0.4.0 recognized. It now runs only for a batch whose
  identity is unknown and that has a record from before the point. Without that bound, one restored row from a fast clock would send an hour of live batches through it.
- **An idle shard can wait like a busy one.** Its log has the entry of an election but no batch, so no flush came, and the first backup was missing after 65 s.
- **Two backups before a deletion still protect a restore from a source that runs on.** That relied on merged parts leaving the backups 2 minutes before they become garbage. Indexes become garbage at once.
  A restore now waits until listings show its marker, and then takes the newest backup.

## After node faults

An independent test saw a point wait 196 s for 30 uploads with a healthy bucket. Two replays of that test's kind did not repeat it: the newest backup's point was at most
130 s old across a recovery, and 171 s under nine kills and pauses of 35 s. The code allowed such a wait in two ways, each now with a test:

- **The delays restarted.** They counted from the point, and only the planner's memory knew whether that had a backup. A new planner waited 30 s, wrote the old point again
  and waited 30 s more. The catalog now has the time at which the next point is due, so its flushes are uploaded 190 s after the last point at the latest.
- **Completeness did not last.** A backlog's merge commits without objects, and so did merges of indexes. Each replaced uploaded parts of the point. Once that is overdue, the
  first kind uploads before its commit, and the other merges wait.

A restore also has two waits for listings, of 45 s each if they lag by 30 s. Every attempt began both anew, so a client with a timeout of 60 s never finished. A repeat now
finds its markers. A restore that outlives its request was rejected, because the repeat can reach another node.

A backup of 0.4.0 has no time at which it is consistent. Its newest row would understate the loss after an eviction, and the object's date after a copy of the bucket, so
the gap starts at the earlier of that row and `tiers.warm` before that date.
