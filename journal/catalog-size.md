# Keeping the catalog small for 13 months

## Problem

Every node holds the whole catalog in memory. At 96 MB/s in 128 MiB parts, 396 days are 24.5 million entries. The first
checkpoint format took 368 bytes per entry, so they would be 9 GB on every node, and far past the 30 s limit for a restart.

## Options

| Option | Outcome |
|---|---|
| Parts of several GiB | Not built. Merges hold an output in memory, and a pin on a superseded part would retain far more. |
| An embedded key-value store per node | Not built. It adds a second durable store whose recovery must agree with Raft's, for entries that never change. |
| One manifest file per day | Not built as designed: a day lists 61,800 parts, and at the measured 5 µs per entry a plan on an empty cache would spend 300 ms decoding it. |
| **Manifest files of up to 2,048 parts of one tenant and day, in time order** | Chosen. |

Archiving is not a rewrite: it takes only parts that every readable epoch already sees, so it needs no epoch interval and
changes no plan. Retention ends a manifest file like any part, so pins hold its listed parts too.

An expired file is deleted in two steps, the listed objects and then the file, with a catalog command between them. With
one step, a crash after deleting the file would leave a garbage entry that could never be read again.

## On a running cluster

The state machine alone, in one process, had a worst seal of 28 ms, pin of 3 ms and plan of 17 ms, and restored its 354 MB checkpoint in 4.7 s.
We took that for the answer. `go run ./bench catalog`, with real processes, Raft and the object store simulator, missed every target, because nothing in the first
benchmark had run concurrently.

The catalog has 961,000 entries that stand for 24.4 million files, and 14,400 pinned epochs. Each row is one run, and a cell is p99 and worst in ms. The first three had
4 nodes on a shared machine with a load average of 33 to 45. The last is the same code as the third, with 5 nodes on 16 cores of a quiet AMD EPYC.

| Version | Seal | Pin | 200 pins at once | Plan | Plan of an archived day | Restart of one node, of all, s |
|---|---|---|---|---|---|---|
| Scans under the lock, CBOR checkpoint | 800, 941 | 190, 845 | 904, 905 | 648, 1,040 | 784, 1,043 | 14.2, 35.8 |
| Copy-on-write B-tree, packed checkpoint, time index by day | 56, 991 | 54, 207 | 47, 1,053 | 19, 915 | 140, 165 | 4.1, 8.8 |
| Streamed backup encoding; a seal skips pinned epochs | 47, 186 | 42, 176 | 30, 34 | 13, 25 | 146, 171 | 3.8, 5.9 |
| The same, quiet machine | 25, 98 | 18, 77 | 104, 107 | 7, 14 | 136, 166 | 3.5, 6.7 |

The changes within a row were not measured separately.

- **Scans held the read lock.** A metrics scrape or status call walked a map of all parts for 0.8 s, a seal then waited for the write lock, and every reader waited
  behind the seal. Each planning pass of the mover copied that map under the lock too. Now a scan copies the B-tree in constant time and walks it in ID order, which also
  removes the sort. A scrape takes 37 ms at the median.
- **The checkpoint** is 141 MB. A restart decodes it for the Raft replica, and then the leader encodes it and the node decodes it again for its local copy.
- **One-second stalls remained, in plans too.** We attribute them to the backup, which encoded all cold entries into one growing buffer: copying hundreds of megabytes cannot be
  preempted, so a garbage collection that has begun to stop the process waits for it. That was inferred, and the stalls ended with the change. The benchmark overstates the backup tenfold, because
  its 15 unarchived days are cold instead of warm.
- **A seal visited every pinned epoch**, which was 57% of its CPU time.

## What still misses 100 ms

- A plan of an archived day reads a manifest file. The simulator answers in 20 to 60 ms, and 1% of the time in 500 ms, which the repeated request cuts to about 150 ms.
  Keeping all manifest files on each node's disk would avoid the read, but the parts that the plan selects are in the same store.
- The slowest pins of a burst took 107 ms. Only operations that commit have such outliers, so the likely cause is the fsync of three checkpoints on the one disk that also
  has the logs.

The 15 unarchived days are 96% of the entries. Warm parts cannot be archived, because their locations change with repairs.

## At three times the load

`BenchmarkPlannerPass`, with three times its parts and disks, has 2.6 million warm parts. Three alternating runs:

| Change | Pass | Before | After |
|---|---|---|---|
| The catalog indexes the flushed and small parts | Merges, twice a second | 138, 185, 121 ms | 0.08, 0.06, 0.06 ms |
| Rebalancing tests each set of nodes once, instead of each part | Complete | 3.6, 3.5, 2.9 s | 1.6, 1.3, 1.4 s |

A voter has two states, its replica's and its local copy. They now use one allocation for equal entries. `bench catalog --nodes 3 --load-factor 3 --duration 40s`
ran once before and once after all three changes, on a busy machine. Peak memory fell from 12.0 to 8.3 GB, and the restart of all nodes from 20.9 to 12.6 s. The p99 of a seal was
104 and 89 ms. One copy is as large as before.

Not built:

- **Warm files as an unlisted cache.** It would shrink the catalog tenfold. But reads, refills, drains, the scrub, the deletion of orphans and the status all take a file's
  node from its entry, and clusters without a bucket would still need that path.
- **Fewer polls.** Each node polls every other once a second, so that any of them can expose an old disk. That is 2,256 calls a second with 48 nodes. Polling a subset would weaken that rule.

When all disks were above the eviction threshold without a bucket, a complete pass took 7.8 s, because it searches a target for every part.
