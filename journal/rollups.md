# Rollups as a materialized view with owners

This replaces the designs of `summaries.md`, `incremental-summaries.md` and `metric-windows.md`.

## Problem

Each part had a summary for each of its services, and eleven caches hid the cost of reading them. With unshared windows at full load, 200 investigations had
a p99 of 9 to 29 s, and after the loss of a machine many never finished. A minute of a service lay in three merged parts, each repeating 500 metric keys, and
the newest two minutes lay in 400 flushes and 96 memtables. The new engine also needed fields that those summaries lacked.

## Roofline

| | Arithmetic | Result |
|---|---|---|
| Fleet-wide screens in one round | 40 requests × 4,000 services | 160,000 |
| CPU for each, to finish in 1 s | 50 spare cores, as assumed; 12 were spare in the first full-load run | 310 µs; 75 µs |
| Bytes, if read over the network | 160,000 × 30 KB of health cells | 4.8 GB, so the screen must run where the cells are |
| The unflushed rows, if summarized on demand | 15 s × 4.9 million rows × 130 ns | 10 CPU-s for each epoch, so they must be added as they arrive |
| A cold baseline from objects | 30 to 60 ms for each dependent read, and 0.3 GB/s from the simulators | No object may be on the screen's path |
| Disk, all four steps | 0.17 bytes a record, against 23 for parts | 72 GB a day for each replica |

## Options

Only the chosen ones were built, except where a figure is given.

| Question | Rejected | Chosen |
|---|---|---|
| Where files live | Catalog entries with two copies anywhere: repair and retention come free, but each screen reads remote bytes. Pebble with a merge operator: it treats some disk errors as fatal, and derived data must never stop a node. | The owner's and the standby's own disks. The catalog knows nothing of them. |
| Late spans and logs | Rebuild each affected minute from rows: a log delay of minutes, as in an incident, would keep the whole fleet invalid. | Additive segments in a log-structured list |
| Feeding the replicas | Leaders push: needs delivery state. Pull each flush, and read the memtables on demand: every read calls every node. | Replicas pull each epoch. A leader summarizes it once for all. [Leaders now push](partials-before-the-cut.md). |
| Counter increases | Sums with an identity hash, as before: unknown whenever a process restarts or a series appears, which is when they matter. A row for each series: 15 times the cells. | Replicas remember each series' newest point. A point out of order makes a gap. |
| Old snapshots | Keep 14,400 deltas. Subtract: maxima have no inverse. | The views of the last 90 s, and a log of the times that each epoch changed |
| Limits | Keep the most frequent keys: not associative, so results would depend on merges. The lowest hashes: loses a frequent template among unique ones. | A group that exceeds its limit folds whole. Counting groups, not keys, in the second level keeps that monotonic. |
| Recovery | Separate code for restarts, lost nodes, corrupt files, upgrades and eviction | One notion, the gap, and one way to fill it |

## Each change's gain

`go test ./internal/rollup -bench . -cpu 1`, with old and new binaries running side by side on a shared AMD EPYC machine whose load varied between 8 and 300.
Compare only within a row. Each is one pair of runs.

| Change | Before | After |
|---|---|---|
| Predict the next series of an export instead of hashing; metric cells with length nibbles; inlined varints | 442 ns a record | 301 |
| The same, for a health read | 147 µs a service | 146 |
| Read cells with offsets in registers instead of a cursor structure | 176 µs | 126 |
| Describe each health series once; merge equal key lists without comparing (read, tests and CBOR together) | 235 µs | 196 |
| The screen omits the partial minutes at three of its four edges | 196 µs | 114 |
| Store no table with all metric labels; leaders add gauges (the table is in the parent of commit bcd07fa) | 9.1 CPU-s, 3.2 bytes sent and 0.31 stored a record | 6.1, 1.5 and 0.17 |

## On clusters

Three nodes with 12 shards at 4% of the full load, on an otherwise idle machine with 8 vCPUs, profiled for 120 s. Two machines ran the two versions in
opposite orders. The versions differ in other changes too, so only the first row belongs to this design alone.

| | Summaries and the prefetcher | Rollups |
|---|---|---|
| Their CPU-s | 11.3, 10.2 | 15.1, 15.1 |
| All CPU-s | 240, 239 | 228, 244 |
| All loopback traffic, MB | 6,202, 6,246 | 6,265, 6,144 |

At full load, rollups had 9% of one node's CPU time, and all nodes together received 22 MB/s for them.

With 4 nodes of 2 cores at 2% of the load, fleet-wide requests took 0.06 to 1.7 s after the SIGKILL of one node, in two runs, and read no rows in place of
rollups. After a restart of all four without a checkpoint, requests took 30 s or more, and the rebuild ended after about 1 and 2.5 minutes.

## Wrong guesses and failures

- **Ingest did not get cheaper.** I estimated 2 cores at full load, about what summaries took. On 3 nodes at 4% of the load, summaries had 4.4% of the CPU
  time and the first version of rollups 11.3%, with 2.6% more bytes between nodes. An epoch has one export of a host, so keys are sorted, sent and merged
  for each point, where a flush amortized them over three; and the standby doubles the receiving side.
- **The table with all metric labels was never read.** It was designed before the engine, which turned out to need only the health series.
- **Varints were not the cost of a read.** Branch-free metric cells gained nothing until the cursor was removed.
- **Attaching collapsed at full load.** A restarted replica fetched the unflushed rows of its partitions. After a restart of all 24 nodes, each leader
  summarized its memtables 24 times, in a class that flushes starved; calls timed out and began again. Unflushed rows are now a gap too.
- **One file for all steps** spread a day of hourly cells over a dozen files, because the 10 s cells filled them. With 20,000 services the decoded indexes
  also exceeded their cache, and took a fifth of the read time.
- **The rebuild's class was wrong twice.** As a merge, it waited for the investigations that scanned rows in its absence. As a repair, it found no
  memory after the loss of a node. It now takes turns with investigations.
- `TestResultsDoNotDependOnRollups` passed at its first complete run, so six rules were removed in turn to test it. It caught four; `counters_test.go` covers the other two.

## What is still missed

- A screen costs about 114 µs, of which decoding is 40%, file reads 24%, the tests 22% and CBOR 5%. 25 µs needs a first pass that skips most services, for
  example on 5-minute cells alone. That is a heuristic, and needs the accuracy suites at 4,000 services first.
- After a crash of all 24 nodes at full load, the rebuild was still running after 2 minutes, at 1 GB/s of reads. The likely cause is that each owner
  scans for its own partitions, and about ten services share a block of a flush. Owners should rebuild the same minute together and share the scan.
- Rendezvous hashing of 512 partitions gives the busiest of 24 nodes about 1.4 times the mean, by estimate.
- Until released data has been rebuilt, a fleet-wide request at full load would summarize hours of rows, and is likely to reach its memory limit first.
- Under a snapshot older than 90 s, a window that ends at the snapshot reads its last 10 to 30 s from rows: an estimated 15 CPU-s for the full fleet.
