# Pins that neither run out nor fill disks

## Problem

A pin retained every file of its epoch, for all tenants. One pin a minute kept every superseded flush: 113 MB/s for 2 hours in two copies is 1.6 TB.
Each pin was a catalog command and a map entry that every seal visited, so the quota was 20,000, or 2.8 investigations a second. One disk
under pressure refused all pins and stopped all merges.

## Options

| Option | A pin retains | Outcome |
|---|---|---|
| Relocation: keep the inputs, and evict them to other disks or the bucket (`7cc53a1` is the last commit that does) | A second copy of every row for 2 hours | Replaced. It needs the bucket exactly when disks are short. |
| Keep (shard, log index) per merged row, and filter by the epoch's cuts (`68c0335`) | Stream histories | Replaced; see the second row below. |
| **Keep the first pinned epoch that includes the row** (`ef5731c`) | Stream histories | Chosen. |

Added bytes per record, on 90 s of the synthetic fleet at 1/100 scale, seed 11, in 8 shards with 30 s flushes (`BenchmarkCorpus`). The short corpus makes
a sample 1.64 bytes; the added bytes should be compared with 1.2 for longer series.

| Record | Merged size | Log position | Commit epoch, every epoch pinned | Commit epoch, a pin a minute |
|---|---|---|---|---|
| Sample | 1.644 | 0.011 | 0.008 | 0.003 |
| Sample, each batch spread at random over 16 entries | 1.644 | 1.121 | 0.111 | 0.004 |
| Span | 40.34 | 0.17 | 0.11 | 0.02 |
| Log line | 54.37 | 0.08 | 0.07 | 0.04 |

Relocation keeps the flushed sample, of 3.9 bytes, for the lease. Without a pin, a merge writes no column.

Log positions looked free, because a synthetic host sends a scrape as one batch. Remote write divides it among queues, which the second row models; no real
Prometheus was measured. Large parts are never merged again, so those 68% would have stayed for 13 months. The layout of sample times did not help (1.087).
Epochs also made the filter one comparison, and let a block's minimum and maximum skip it.

CPU was measured only on a machine with a load average of 30 to 100. The merge of samples took 7 to 31% longer with log positions in three pairs of runs, and
from 22% less to 25% more with epochs in four. Spans and logs varied by up to 50% in both directions, which shows nothing. The filter of log positions took
2.3 to 3.9 ns per row. That of epochs is the time range filter, and was not timed. A snapshot younger than a minute filters no merged part.

## Decisions

- **The stream table must outlive its flush.** A merge copies the coverage section of each flush that contains a pinned cut into a part without rows.
- **Snapshots are logical, and reads are physical,** as with Pebble's sequence numbers and versions. A scan cannot be planned again once it has delivered
  rows, so a read that lasts 10 s renews its files in the catalog. Shorter reads cost no command.
- **The catalog checks each merge against the pins.** Only the newest epoch can be pinned, so a plan cannot become insufficient while its merge runs.
- **A restored part may carry another cluster's epochs.** It is not merged while an older pin exists, and its column is then dropped.
- **Pins are grouped by tenant and epoch,** with a bitmap per command. 360,000 unbatched pins are 24 bytes each, and a seal visits 14,400 groups. A node
  sends the pins that arrived during one commit as the next, so a burst takes two rounds.
- **Disk pressure refuses nothing.** Refusing pins freed no space: in an outage test the superseded bytes were those of the last 2 minutes.

## Mistakes

- `7cc53a1` limited flush boundaries to recent epochs before the fallback for older pins existed, so investigations under those got 410 until `68c0335`.
  No default test read a pin older than 2 minutes. `TestPinnedReadsOutlastMergedParts` now does.
- That test first waited for the cluster's superseded bytes to equal the pinned bytes, and timed out: its own investigations store results, which are
  flushed and merged. It now measures the files that existed at the merge.

## Size of commit epochs

Bytes per record, from `go test ./internal/part -bench Corpus -corpus DIRECTORY -pin INTERVAL -scatter N`:

| Record | Size without | A pin a minute | Every epoch pinned |
|---|---|---|---|
| Sample | 1.64 | 0.003 | 0.008 |
| Sample, each scrape spread over 16 batches | 1.64 | 0.004 | 0.11 |
| Span | 40.3 | 0.02 | 0.11 |
| Log line | 54.4 | 0.04 | 0.07 |
