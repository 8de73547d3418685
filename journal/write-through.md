# Every merged part is written through to the bucket

## Problem

The bucket was a tier, so the last 14 days existed only as two files. A corrupt range and a lost machine lost rows, as did almost any two destroyed
machines. Every lost file was thus urgent: with disks at 60%, a zone that was off for 90 s caused 215 MiB of repair for 238 MiB of data, and left
63% of it in the cold tier for good.

## When to upload

| Option | For | Against |
|---|---|---|
| Before the merge commits | No third file, no second read and no further catalog command | A slow bucket holds the merge's memory. |
| After it, as a move | Merges never wait. | An output needs three files until then, and the restore point waits longer. |
| Each flush too | The shortest exposure | Twice the uploads, for objects that live for minutes. Not built. |

Both of the first two are in the code, because an outage needs the second: `mergeTask.DefersUploads` selects it. Three pairs of runs had five nodes,
1/100 of the full load for 60 s, flush and merge delays of 10 s, and the default simulator, on a machine with a load average of 50 to 90.

| Upload | CPU seconds | Merged MB without an object, mean | The same, maximum |
|---|---|---|---|
| Before the commit | 86.0, 76.3, 76.9 | 0.0 | 0.1 |
| After it | 86.1, 77.9, 77.2 | 3.0 to 3.1 | 17.4 |

The guess was that the third file would show in the CPU time. It does not, so the exposure decides: a merge uploads first. It does not if its inputs
are overdue, or for a minute after a failed upload of its node. Otherwise a slow bucket would sustain a merge backlog, which refuses ingest.
Neither was measured at the full load.

## Files beside an object

- A hot part keeps two and a warm part one, which halves the warm disks. The price is that a warm part is unreadable while its node and the bucket are
  both down. Batch indexes keep two, because ingest reads them.
- A move to fewer files reads the whole object first. A lookup would save two reads of 113 MB/s, but would trade an intact file for a corrupt object.
- A damaged object is rewritten under its key. A new key would leave each backup that lists the old one damaged, and the bytes are the same.
- The third file of a part without an object is written if a node takes it. Requiring it would stop flushes with two usable disks.
- At first, no move kept that file and no repair restored it. An independent model tester then lost 70,018 rows with two machines during a bucket outage,
  and the stream history of a pin in a second double loss. Both now do. A merged part is left to its upload while uploads succeed, or else the upgrade
  would copy all 137 TB.
- A batch index is uploaded after `tiers.merge_delay` or for a restore point, like the rows of its flush.

## Refills and eviction

A lost node's files are replaced after 30 minutes, newest first, within the rebalancing rate, and only up to 60% of a disk. The same rule returns
evicted and restored parts, because it compares a part's files with those that its age calls for. At first it also returned cold parts after a raise
of `tiers.warm`, but only those that were not archived, and [against a promise](bugs/operator-small-cases-tiers.md). Nodes now exchange and save the
newest time that has reached that age. A flag on each part would be exact, but would change the formats of the catalog and of backups.

Eviction used to end at 55%. A refill up to 60% would then have undone half of each eviction, so both now end at 60%. Parts younger than `tiers.warm`
are not archived, because the planner does not see those in manifest files. The zone outage above now moves nothing and leaves no cold byte (2 runs).

## The object scrub

Reading 3.9 PB every 30 days takes 1.5 GB/s. The scrub now requests the last byte of each object, about 15 requests a second, and reads a random
sample within 2 MiB/s per node, or 3%. Deletion and truncation are found as before. Silent corruption of a cold object is mostly found by its first
read, but the cluster could not repair it anyway. A lost bucket must be found while the files exist, so each node also samples the objects of its own
files every minute.

## What failed

- The rebalancing limiter had a burst of one second, but at 1.2 million parts a pass takes 1.1 s and runs every 22 s. That allows about one part per
  pass, a tenth of the configured rate. `transferBudget` credits the whole pause.
- A hot part at first kept two warm files only after its own move had failed. In a long outage, the failing moves to the cold tier would take all
  capacity, so that it never failed and the hot disks filled. Any failed job that uses the bucket now has that effect.
- Merges of small parts at first read the objects of a down node, and would hold a merge slot through a bucket outage.
- Every uploaded buffer would have been lost to the pool, because an HTTP client can read a body after the response. The body is now detached.
- The scrub took one 404 for damage. The simulator's visibility is not monotonic, so it "restored" new objects, and each rewrite hid them again. The first
  miss of a round must now last for the retry timeout.
- A bucket without versioning is a field of the status, not a problem: it never clears by itself, and replication is as good.
