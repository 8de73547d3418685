# The remaining cost of ingest in 0.7.0

**Problem.** After [header-only followers](header-only-followers.md) and [fewer copies](fewer-copies-and-downloads.md), ingest took 0.92 to 0.95 of the machines' CPU time of 0.6.0, and 0.62 of its
bytes between nodes. The targets are 0.80 and 0.60.

**Result.** A flush is a sixth smaller, which saves about 5% of the bytes between nodes. **The CPU target is still missed:** the profile has no waste above 1%, and the two small removals below are within the noise of a cluster.

## Profile

This is 20 s of 24 machines at the full load, at 5dbeef50: 974 CPU-s. A few investigations and the standing analysis ran meanwhile.

| Work | Share | Largest pieces |
|---|---|---|
| First merge | 13.5% | Bodies 3.8%, reading 2.9%, zstd 2.2%, concatenation 2.0% |
| Scans of queries, which are not ingest | 12.0% | |
| HTTP, admission and appends | 12.2% | System calls 2.1%, parsing of requests 1.5%, the shard's decision and proposal 1.5% |
| Decompression and decoding | 10.7% | zstd 3.5%, templates 1.2% |
| Flush | 8.5% | Bodies 3.9% |
| Raft loop and applies | 6.2% | Sends 1.4%, the library's clone of each entry 0.3% |
| Memtables | 5.0% | Interning 2.7% |
| Rollups | 4.7% | Summaries 2.7%, merges of deltas 1.3%, deliveries 0.6% |
| Files of parts | 3.1% | |
| Log writer | 2.8% | fdatasync 1.4% |
| Reading RPC requests | 2.4% | |

Across those rows, system calls have 11.6%, allocation 5.4%, copies 4.8%, zeroing 2.1% and checksums 1.6%. No caller has more than 0.5% in any of the last four. The collector's workers have 1.2%.

## Changes

### A flush compresses what shrinks

[A flush compressed only text](encode-once.md), to save CPU time. But each flushed byte crosses the network twice, to the second file and to the merge. A probe compressed and decompressed each page and stream
of 60 s of `otlpcorpus` in 10 shards, whose flushes had 79.5 MB:

| Data | MB | Saved | ns per saved byte | Now |
|---|---|---|---|---|
| Codes of series and log indexes, in metrics | 3.9 | 96% | 2 | Compressed |
| Codes, slot headers and template indexes of bodies | 6.4 | 59% | 28 | Compressed |
| Frame headers of metrics | 2.8 | 70% | 38 | Compressed |
| Codes of attributes, names and templates | | 20 to 30% | 35 to 125 | Raw |
| Times, durations and hexadecimal words | 24 | 0 | | Raw |

The model of the machines prices two crossings at 20 ns, and the second file and its verification add to that. So the second and third rows about break even in CPU time, and were taken for their bytes.
The first row had been missed: those codes are bit-packed, but periodic. In `BenchmarkCorpus`, a flushed sample now takes 2.8 bytes instead of 6.0, and a line 60.6 instead of 64.3. Its times varied by 50%, and show nothing.

`bench/writepath -scale 0.025 -warmup 4s -duration 40s -memory-bytes 1500000000 -environment "GOMAXPROCS=2 GOGC=200 GOMEMLIMIT=600MiB"` ran 0.6.0, d336b167 and 3059d03b at once, twice, with the data in memory.
The machine had 32 cores and a load average of 70 to 80.

| Ratio to 0.6.0 | Before | After, with the two small changes | Required |
|---|---|---|---|
| Flushed bytes | 1.00 / 1.01 | 0.82 / 0.83 | |
| Bytes between nodes | 0.66 / 0.65 | 0.63 / 0.62 | 0.60 |
| Bytes written | 0.70 / 0.70 | 0.67 / 0.67 | 0.70 |
| CPU time of the machines, modelled | 1.00 / 0.97 | 0.96 / 0.97 | 0.80 |
| Acknowledgement p99 | 1.78 / 1.30 | 1.54 / 1.17 | 1.2 |
| Stored bytes | 1.00 | 1.00 | 1.05 |

On that busy machine, payloads for stalled holders were 0.02 of the ratio of bytes. The earlier 0.62 would become about 0.59, but **no run has shown 0.60.**
In one more run, with starved nodes, the periodic codes alone gave 0.95 of the flushed bytes, and all three rows 0.84. The cost of the further decompression to reads of flushed parts was not measured.

### No rebalancing onto slow nodes

In the profiled 20 s, rebalancing moved 116 MB/s. New files avoid a node that is degraded or behind, so two such nodes had a third of their share, and rebalancing exists to fill such nodes.
It now skips them, unless a file gains a role or a zone. The two planners had moved 5.9 GB in 10 minutes, or 10 MB/s. The counter does not name the targets, so a test reproduces the cause. The gain was not measured on machines.

### Two small ones

| Change | Share of the profile | Benchmark, three simultaneous pairs on a busy machine |
|---|---|---|
| The ordinals of ascending log times need no map | 0.3% | Decoding a line: 1,167 / 1,738 / 1,127 ns before, 1,107 / 955 / 872 after. That exceeds the profile's share, and is mostly noise. |
| Summaries find points with a cursor instead of a binary search | 0.3% | `BenchmarkPointFinder`: 110 / 89 / 97 ns per row before, 22 / 26 / 34 after |

## What is left

The gains are estimates from the profile. None of these was built.

| Option | Gain of the process CPU time | Obstacle |
|---|---|---|
| Shards by service, with final flushes | Up to the merge's 13.5%, and half of the files' cost and traffic | A new design. It is the only one that can reach 0.80. |
| Direct I/O for the log | About 1% | Alignment, and reads of recent entries would reach the device. |
| Pooled buffers for Raft messages, and no clone of proposals | 0.6% | Entries alias those buffers for an unknown time, and the clone is in the library. |
| One lookup of a batch's stream per apply | 0.4% | |
| A merge remembers the columns that do not compress | 0.3% | It risks stored bytes when the data changes. |
| Huge pages; profile-guided optimization | None in [earlier runs](full-load-ingest.md) | |

Of the bytes, stalled holders caused 58 MB/s of further payloads in the profiled run, a tenth of the log's traffic. The hosts withheld 25 to 50% of the CPU time of five of its machines.
