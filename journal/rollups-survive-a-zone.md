# Rollups survive a zone

At full load, 0.4.0 lost both replicas of a tenth of the partitions with one zone. Every fleet-wide investigation then scanned rows, and when the zone
returned, its stale replicas became owners at once.

## Placement and ownership

The standby is the first node of another zone in the existing hash order. The first node stays, so finalizing the upgrade leaves each partition one
complete replica. With unequal zones, the small one holds more than its share.

Ranks must agree between nodes, but owners need not, because any node returns the same cells. So each node polls a byte for each partition from its peers:
every second while it routes reads, and otherwise every 30 s. Putting that into the seals would have added to the catalog's quadratic traffic.

`zone_outage_loses_rollups` went from 1,198 scans of rows to 0.

## Files in the bucket

Only the chosen options were built. The other figures are estimates.

| Question | Rejected | Chosen |
|---|---|---|
| Objects | One for each file: about 25 writes a second at full load, against one for parts | Packs of a node's new files |
| Who uploads | The owner: each change of owner uploads the history again | Every node. Two copies are 1.5% of the size of the parts. |
| Discovery | A listing: it lags, and after data directories are reverted it offers epochs of another history under the same numbers | A catalog command |
| Use | Adopting a checkpoint before the replica starts, which then waits for the bucket. Copying cells as from a peer, at thousands of dependent reads. | Whole files, restricted to the gaps and appended to the running replica |
| Retention | The newest manifest: a node that lost its disk would replace its good copy by an empty one | Also the best one of each partition |

Three nodes had 45 minutes of 120 services under live ingest, and lost all `rollups/`. A pinned fleet-wide investigation then took 0.57 s, with the
same bytes. All replicas were complete after 8 s and 14 CPU-s, with 83 MB downloaded and 6 MB rebuilt. The bucket ended with 15 objects of 81 MB, for 74 MB of files.

Three things were missed at first:

- A new replica counts all times as changed at its attachment, so earlier pins ignored the downloaded cells. The manifest now carries the changes.
- A flush states only the bounds of its times, so one old record made the tail days long. Wide flushes are divided by hour.
- Between "down" and "lost", a partition without replicas had no place to store a rebuild. A third node now starts one at once.

## Not done

A restored cluster rebuilds from rows, and deletes its predecessor's copies. Those are usually later than the restore point, and the import discards
the epochs that would tell which cells differ. A layer that the disk limit had evicted before the upload is also rebuilt from rows.
