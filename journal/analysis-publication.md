# Where the record of the standing analysis lives

**A record is a file on every node, and the catalog names it by epoch.** It is in no shard log, part, object or backup, and an erasure deletes
records instead of masking them. [Analysis files](../docs/formats/analysis-files.md) describes the result.

## Problem

A projection must be a function of its snapshot for the whole lease, so the snapshot has to name the record, and the record has to survive
the loss of two machines. At the full load a record has 845 KB before compression, and there are 360 an hour. Every node needs the newest
one before its first request. Nearly all are useless after 2 minutes.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | For | Against |
|---|---|---|
| A row of an internal tenant, like a report. This was the first design. | Replication, repair and erasure exist. | 7 GB a day before compression would be flushed, merged, uploaded and backed up. It needs its own retention, and a pin of one tenant that retains rows of another. A mask changes the bytes under a checksum. All nodes would read from one shard's leader. |
| The bytes in the catalog's command | The feed already reaches every node. | The leader sends 72 copies on the connection of the pins, and a checkpoint has up to 720 records of a tenant. |
| A part with three locations | The mover repairs it. | A new kind in each rule of the mover, the drains and the backups. It would still need the distribution. |
| **A file on every node** | Repair, drains and new nodes are one loop: fetch what the catalog lists, and delete the rest. | Each node writes each tenant's records, and keeps up to 720 of one while every tick is pinned. |

Three fsynced copies in two zones precede the publication. Five nodes are asked, so the two slowest do not count. All others fetch from the
analyzer meanwhile, which [no longer waits](continued-ticks.md#measurements) for them. Deletion needs no clock: the catalog accepts only an analysis of a
recent epoch, so an unlisted file of an older one can never be published.

## Erasures delete

A record carries ended episodes forward for 26 hours, so a value outlasts its rows. Masks would have to understand the record's encoding, and to be
repeated as the erasure collects further values. Instead the end of the scan of rows ends the publication and refuses analyses of earlier
epochs. An analyzer takes its state only from the record of the epoch that it analyzes, so no later record has an unmasked ancestor.

That has three costs. Each erasure loses the tenant's episodes that have ended, which are then searched. It waits for the snapshots with a record even
if it has masked no row, because a record can quote rows that have expired. And while it still masks rows, a projection can quote a value that its own
snapshot no longer has. The other rule, no record during an erasure, would make every request a search for the hours of a large scan.

## The analyzer needs neither a lease nor a pin

The catalog accepts only a later tick, so two analyzers only waste time. A recent epoch is readable for 2 minutes without a pin, which saves two commits
a tick. The last publisher keeps the role, so that a slow first choice is not overtaken in every tick. Standbys first waited 4 and 8 s. A tick took 4 to 5 s at full size,
so they repeated it just when the cluster was slow; they now wait 1 and 2 minutes, or until the analyzer is down.

## Measurements

| Case | Result |
|---|---|
| 24 machines at the full load, ea41566a | None of 1,106 goroutine samples of investigations waited for a record. The step `publish`, with the encoding, took 0.5 s of a tick (a mean of three). |
| Five processes, rolled from 0.6.0 under load; one run on a busy machine | No file before the finalization, and the first projection 4.5 s after it |
| The same, after SIGKILL of the analyzer and another node | The next record after about 9 s, no search meanwhile, and the same bytes under an earlier pin |

`test/sim` replaces all five disks under a pin, two at a time, and covers an erasure and a restore. Not measured: 72 nodes, many analyzed tenants, and the compressed
size at the full load. Leases of hours and holds of days ran only in the catalog's tests.

## What failed

The test of lost disks counted one file too many. I first suspected a held epoch, and then a tenant without a name. It was an internal tenant: after a node's
replacement, a gap in the rollups marks all of its partitions as changed, so it looked active and was analyzed. No erasure would have ended those records. The catalog now refuses them.
