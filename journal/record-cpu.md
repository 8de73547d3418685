# The CPU time per record in a cluster

## Problem

Ingest cost 2.5, 30 and 16 CPU-s per million metric samples, spans and log lines, against targets of 1.5, 10 and 8. This file is about
the stages whose cost follows the records: decompression, decoding, the memtable, flush, merge, summaries and garbage collection.
Their goal was 0.8, 4.5 and 5. [ingest-cpu.md](ingest-cpu.md) has the cost per request.

## Method

`perf record -g` around `go run ./bench ingest --corpus DIRECTORY`, with each sample of a node assigned to a stage by its stack. Kernel
time, such as page faults, counts for the stage that caused it. Single changes were measured on 3 minutes of data on a machine at a load
average of 20 to 45, where one binary's stages vary by 8% between runs, and by much more between loads. Decompression, which barely
changed, served as the reference.

The result, on a quiet machine with 10 minutes of data, in three alternating runs. The host was busy during the first pair.

| CPU-s per million | 9640243 | d0fc14f | Goal |
|---|---|---|---|
| Metrics | 1.50 / 0.79 / 0.68 | 0.68 / 0.61 / 0.61 | 0.8 |
| Spans | 5.93 / 6.22 / 5.64 | 5.63 / 4.90 / 4.63 | 4.5 |
| Logs | 10.30 / 7.11 / 7.21 | 6.13 / 5.11 / 4.87 | 5 |

d0fc14f also has other work: fewer allocations per request, a series index in each part, and flushes at 225 MB instead of 64 MiB.

## Changes

| Change | Own gain, µs per record on the busy machine |
|---|---|
| Decode into rows (`block.Records`) instead of columns (4314d85) | Decoding: spans 2.42 to 1.33, logs 2.23 to 1.38, metrics 0.23 to 0.14. Appending: spans 1.52 to 1.71, logs 1.80 to 1.93. |
| A table of 512 recent values per column instead of 2,048 (678cae7) | Its lookups: logs 0.33 to 0.18. The first load of a slot was 62% of that function. |
| Exact interning of a column's first 1,000 values | Span summaries 0.47–0.51 to 0.36–0.45. Without it, collisions repeated the entries of small dictionaries. |
| Mine bodies one hint at a time from a copy, and widen a template by comparing bytes (4e368d0) | Flush of logs in process: 2.42 to 1.83. Merge: 2.23 to 2.08, which is within the noise. |
| Sort into reused memory, place sparse values by bit counts, and prefetch bodies (038b21b) | Flush of logs in process: 1.83 to 1.65, and 62% fewer bytes allocated. Measured only together. |
| Skip the plain words of a message with bit masks (038b21b) | Masking 0.23 to 0.11. Templates were equal on the real lines and on 5 million random ones. |
| Copy large blocks of flushed parts in the first merge (e03cf85) | Merge of logs in process: 1.57 to 0.57, for 0.11 bytes a line |
| One pass over remote write labels (319c44b) | In process: 737 and 532 ns to 266 and 368 |
| JSON keys by their first 8 bytes, strings 8 bytes at a time, and a fast path for string attributes (319c44b) | Metrics in process: 246 to 409–416 MB/s |
| Summary keys without a cache (7712f6f) | With 600 services whose series have a version label, summaries had taken 1.6 µs a sample. That shape was not timed again. |
| A pool of zstd decoders instead of one that rotates through its states (319c44b) | Not distinguishable from noise |

**Rows instead of columns.** Decoding took 0.7 µs a span in a loop and 2.4 in a cluster. A batch of 34 spans has about 35 columns with up
to five buffers each. It keeps them until the memtable takes it, up to 100 ms later, so a pooled decoder had all of them out of the cache.
`Records` has one array of cells and one of bytes, which the processor prefetches. This reverses the in-batch deduplication of
[columnar-decoding.md](columnar-decoding.md).

**Copying flushed blocks** was the largest gain for logs, and the smallest change. A merge already copied large blocks, but not those with a
`log_index` column, which it can simply leave out.

| Threshold, lines | Merge, ns per line | Bytes per line |
|---|---|---|
| No flushed block | 1,566 | 54.21 |
| 12,288 | 930 | 54.21 |
| **8,192** | 567 | 54.32 |
| 4,096 | 433 | 54.53 |

[part-layout.md](part-layout.md) has 0.9 more bytes a line if every block has 8,192 rows, so 4,096 could miss the target of 56. Spans keep their
threshold: at 8,192 they took 40.03 bytes instead of 39.51. **At full scale this gains nothing**, because a flush has about one host of each service.

**What mining by hint costs.** Real lines grew from 10.74 to 10.99 bytes (Train Ticket) and from 11.17 to 11.56 (Online Boutique), while their encoding
went from 1,573–2,068 to 1,008–1,485 ns and from 724–814 to 570–682. Another hash in the test for repeats changed nothing, so the likely cause is the
order of the templates. The synthetic corpus kept its size.

## No gain

| Variant | Result |
|---|---|
| Reusing the buffers of memtables that no query had read (3546772, removed in 6611269) | Page faults of the append: 0.54–0.58 before, 0.57–0.61 after. A segment is released 2 s after its flush, and by then the collector supplies used pages too. |
| Profile-guided optimization | Logs in total: 22.5 / 18.1 / 16.7 without, 20.1 / 18.1 / 19.2 with |
| Prefetching a batch before the append | None. The hardware already follows its two arrays. |
| A two-way table of recent values | None in three runs |

Huffman coding without matches, timed per page, would save about 25 ns a line on the slot codes and 5 ns on each other page of codes. It was not built,
because real telemetry has periodic sequences, which need the matches. Merging decimal and hex slots without their text was not built either: the slots of small
flushes differ in kind too often.

## The shape of the full load

One shard with 600 hosts of 600 services cost no more per span or line than the usual corpus. A metric point cost 1.6 µs instead of about 1.3: a flush
then has few samples of each series, and its sort is a transposition. With 10 s per flush, summaries were 2.9 of 6.4 flushed bytes a point.
That is one shard of three nodes on one machine, not the 24-node cluster.

## Series churn

Bytes per merged sample, with shuffled batches and a tenth of the series replaced every minute:

| | Stable series | Churn |
|---|---|---|
| 10 minutes | 1.18 | 1.53 |
| 3 minutes | 1.37 | 1.70 |

**Churn misses 1.5.** Of the 0.35 more bytes, summaries take 0.11, the series index 0.085, the series column 0.07, values 0.06 and times 0.03. The default
level of zstd gave 1.52, so it was not adopted.

## What remains

The profile is flat. zstd takes a third of the flush and merge of spans. Page faults are about a sixth of the cost of logs, and the append of logs rose from 0.8 to 1.1.
The likely cause is the larger flushes: a shard fills only two memtables in this benchmark, and the first grows by doubling.

## A bug found on the way

Column offsets have 32 bits, but the memtable budget of a node with more than 45 GB of memory exceeded 4 GiB. With failing flushes, one column could have
wrapped its offsets. The budget is now at most 3 GiB. It was found by reading, not reproduced.
