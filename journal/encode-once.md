# Encoding rows once

## Problem

A flush encodes each row, and the first merge decodes and encodes it again. The targets were 0.65 of 0.4.0's ingest CPU time, and 0.75 with gRPC, gzip
and TLS. **They are missed.** The changes here about offset what other features have added since 0.4.0.

## Method

Both releases get the same batches at the same time, on three nodes each, with `GOMAXPROCS=4` and a timer slack of 1 ms.

```sh
S="go run ./bench steady --nodes 3 --partitions 16 --duration 110s --baseline-executable EPOCHSTORE_0.4.0"
$S --name-sources                                                                # Per host
$S --protocol grpc --encoding gzip --tls --connections 3750                      # gRPC
$S --protocol remote-write --batch-records 2000 --connections 30 --partitions 8  # Remote write
```

| Ratio to 0.4.0 | Per host | gRPC | Remote write |
|---|---|---|---|
| CPU at c81d467a: one run of 150 s and 16 partitions, without the slack | 1.00 | 1.04 | 1.08 |
| CPU at 09988727 | 1.09 / 1.05 / 1.07 | 0.91 / 1.01 / 1.04 | 1.00 / 1.00 / 0.96 |
| Stored bytes | 1.01 | 1.01 | 0.98 / 1.00 / 1.01 |
| Acknowledgement p99 | 0.93 / 1.00 / 0.85 | 0.28 / 0.88 / 1.10 | 1.14 / 1.47 / 1.10 |

The first row is from a shared machine at a load average of 70 to 330. The others ran all three cases at once on one 32-core AMD EPYC, which was a mistake:
both releases had a p99 of 1.5 s or more, and took about twice the usual CPU time per record. Single runs on the shared machine, with a p99 under 0.1 s,
gave 1.09 per host and 0.93 for remote write, whose stored bytes were 1.04 and p99 1.01.

In that per-host run, the refresh of the symptom index took 2.6% of the profile, the probe for slow processors 1%, and uploads 0.5%. Building memtables took 8%, against 5.5%.

## The bound

In one process, a flush costs about 0.6 µs per record of the fleet's mix, and its merge 0.5 µs. A cluster takes 5.7 µs at best. At the full load, merges were 21%
of an earlier profile and 25% of one with a backlog, and flushes 7 to 16%. So **no design that only removes the second encoding gets below 0.75.** At a quarter of a node's real load, the kernel took 43%, and flush and merge together 12%.
The rest is the cost per request, of which [ingest-cpu.md](ingest-cpu.md) has the attempts.

## Options

| Option | Estimated gain | Verdict |
|---|---|---|
| Leaders send decoded rows to each service's owner, which flushes a cut of all shards | 15 to 18% | Not built. It is the only large gain, but it replaces the flush protocol, the truncation of logs and the reads of unflushed rows, and one slow owner holds every log. |
| A flush has one block per service, which merges copy | 10 to 20% | Not built. A flush has about one host of a service. Even in shared blocks it takes 9% more bytes for logs, 17% for spans and 105% for metrics. |
| Flush bodies as compressed text, and mine templates in the merge | 1% | Not built. Mining moves instead of vanishing, the token filter needs a pass of its own, and flushed bytes at least double. |
| **A flush compresses only text** (3527e6f5) | 2 to 3% | Kept, and [narrowed in 0.7.0](ingest-cpu-0.7.0.md). The earlier design is its parent commit. |

Codes, deltas and frame headers are already bit-packed, and for pages of a few KiB, building Huffman tables costs more than coding. Such a page is now a zstd frame of raw blocks,
which every release reads. A block that a merge could copy is still compressed. `BenchmarkCorpus` with 20 shards, in alternating runs on the shared machine:

| ns per record | Before | After |
|---|---|---|
| Flush of spans | 664 / 604 / 597 | 499 / 435 / 673 |
| Merge of spans | 913 / 888 / 688 | 878 / 617 / 814 |
| Flush of logs | 1,064 / 889 / 840 | 726 / 708 / 806 |
| Merge of logs | 978 / 1,022 / 1,004 | 917 / 857 / 817 |

Flushed spans grow by 6% and lines by 14%; merged parts are unchanged. The frame headers of metrics were not measured apart. In a cluster the gain is below the noise:
`bench ingest` of logs took 14.66 CPU-s per million before and 14.57 after, in one simultaneous pair.

## Other changes

| Change | Own gain |
|---|---|
| gzip bodies are decoded in memory | The prototype decoded 590 to 680 MB/s instead of 290 to 300. The library was 10% of the gRPC profile. |
| The series index maps source codes instead of hashing each run, and recognizes a schema by comparing with the previous series | 7.0 to 2.3 CPU-s of remote write's 110 |
| Summaries skip series like the last ignored one, and index series by an array | 14.7 to 8.0 |
| Series are sorted by 4-byte prefixes | None: 4.2 before and after |

The gzip decoder only accepts or declines; the library decides every declined input. `FuzzDecodeMember` recomputes the trailer, since a wrong checksum would
hide a wrong result. It found no difference in 740,000 inputs.

Series IDs that outlive a flush were not built. After the changes above, they could save the sort and the rest of the descriptions, about 8% of remote write,
for a table per shard that needs its own limit and eviction. Buffering TLS records between nodes and verifying fewer log segments are each worth about 1%, and were not built.

## An object that a restore leaves behind

`TestColdTierOnSeaweedFS` once found one object too many. It kills a cluster right after a backup, and expected the bucket to hold only the restored cluster's objects.
But the old cluster's undeleted garbage, such as a merged batch index, and its uploads after the backup are in no catalog. That is the probable cause; it was not reproduced. The test now
counts them. A restore still keeps them, because some can be the only copy of acknowledged rows.

By the code, an upload that the bucket completes after its abandoned reservation was deleted, at least 30 s later, also stays. Nothing lists the bucket for such objects.
