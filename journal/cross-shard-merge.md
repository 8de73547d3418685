# Merging across shards in one rewrite

## Problem

At the full load, 96 shards each flush about 35 MB every 30 s, and every service is spread over all of them. Queries need parts that
hold few services. Each rewrite of a row counts toward ingest CPU, so one should be enough.

One core merges 16 MB/s (below). The load produces 112 MB/s, so one merge of all shards cannot keep up.

## Options

| Option | Rewrites per row | Verdict |
|---|---|---|
| Merge groups of 12 flushed parts on one node each, and then merge the groups by service range | 2 | Simple, and twice the CPU. Not built. |
| **One job over all flushed parts, split by (tenant, signal, service) into tasks on many nodes, with one commit** | 1 | Chosen. |

The expected cost of the split was that neighbouring tasks decode the same blocks. With blocks of 65,536 rows we estimated 1.6 times
the decoding for logs at 5 tasks, and planned for few, large tasks.

## Measurement

Eight flushed parts of full-load size (282 MB, from `loadgen` at 1/12 scale), in memory, merged by `part.Merge` with the tasks
run one after another. CPU seconds including garbage collection, two runs each, on a shared AMD EPYC VM.

| Tasks | CPU, s | Output bytes | Files |
|---|---|---|---|
| 1 | 17.3, 18.2 | 253,799,531 | 4 |
| 4 | 20.1, 18.2 | 253,798,311 | 6 |
| 16 | 17.1, 17.5 | 253,795,040 | 18 |
| 48 | 17.5, 19.6 | 253,825,903 | 50 |

The estimate was wrong: the split is free within noise, because these parts have 178 blocks each and a task reads only its own rows.
So the task size is set by the output size alone, and a mid-sized rewrite is split too (up to 8 tasks of at least 48 MiB), which
an admin compaction needs: 4.5 million log lines had taken 19 s on one core.

One of 16 tasks over 128 inputs (the same eight, repeated) took 13.5 s and had a peak heap of 946 MB above the inputs, garbage
included. That sets the limit of 128 inputs per job and one merge per 4 cores.

## Inputs that span several windows

A merge reads a block once for each time window in which it has rows. The 100-node run showed it: 2.2 GB read from the hot tier,
queries included, for 0.2 GB of backfill merged into one-minute windows. A task now keeps the remote ranges of such inputs in memory.

Twelve nodes, `tiers: {hot: 4m, warm: 8m}`, 150 s of backfill from 20 services, then an admin compaction that writes 78 MB. Bytes
fetched, local reads included, per byte written, in alternating runs:

| Before | After |
|---|---|
| 4.08, 3.07, 4.07 | 1.31, 1.27, 1.19 |

The repeated decoding remains. With the default ages, windows are an hour long and few inputs span two.

Ties between idle nodes were first broken at random. They now go to the node that has merged the least, so consecutive jobs of 16 tasks
rotate over 24 nodes. The effect on latency is not measured.

## Draining a backlog

On six nodes at a quarter of the full load, 12 to 15 GB of flushes stayed unmerged for 10 minutes after a backfill, with 30% of the processors idle.
The code had three limits. They were found by reading it, not by a profile of that cluster.

| Limit | Change |
|---|---|
| One merge per 4 cores, which must also do the merges of small parts | One per 2 cores, with 4 GiB of memory for each |
| One job of 4 GiB exceeded the capacity of six nodes, so jobs ran one at a time, each waiting for its last task, its uploads and its commit | A job has at most one task per node, and the capacity is one task per node beyond the slots |
| Oldest first, so current data waited for the whole backlog | Parts older than twice the merge delay have their own jobs and capacity |

Plain newest-first order was not built: it mixes current and old rows in one job, whose outputs then split into small parts by window.

Three nodes with `GOMAXPROCS=4` merged 796 MB of flushes in tmpfs, in alternating runs on a machine with a load average near 100:

| Target part size | Before, s | After, s | CPU before, s | CPU after, s |
|---|---|---|---|---|
| 32 MiB, so about four tasks per node | 23.6 / 21.9 / 24.1 | 13.1 / 15.2 / 18.5 | 55 to 57 | 58 to 65 |
| 128 MiB, so about one task per node | 23.6 / 24.8 / 25.4 | 22.7 / 22.1 / 26.5 | 56 to 57 | 56 |

We had guessed that a merge mostly waits for its remote reads. On loopback it keeps about 80% of a core busy. The three changes were not measured
separately. A task of 256 MiB still takes over 20 s, which adds to the merge delay.

## Later levels

Outputs of 32 MiB or more are final. At the full load that is most bytes, so a row is encoded twice: by the flush and by this merge.
Smaller outputs are merged within their time window, 16 at a time or as soon as they total 64 MiB.

Fixed windows failed on paper in both directions: one hour cannot separate the tiers when the ages are minutes, and one minute turns
a sparse backfill of 13 months into 570,000 parts per signal. Windows therefore grow with age, from one minute (5 s for ages of seconds) to one day, and are nested
so that a part never has to be split later.

A third level that regroups large parts into 15 minutes of fewer services would cut the requests of a cold baseline, for one more
rewrite of every row. It is not built.
