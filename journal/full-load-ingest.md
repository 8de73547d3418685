# The cost of ingest at full load

The targets were 30 cores, and a third of the 7 GB/s that `7d1fcd1` allocated. **Both are missed.** On 24 machines with 4 cores,
one run each:

| | `7d1fcd1` | `3dd593e` |
|---|---|---|
| Cores | 42 | 35.8 |
| Allocation, GB/s | 7 | 3.4 |
| Received on all interfaces, GB/s | 2.4 | 2.2 |

`3dd593e` lacks the last two changes below. Rollups have replaced the summaries of parts in it.

Three nodes with a sixteenth of the full load, alternately, for 60 s each. The first run of `7d1fcd1` had a busy host.

| | `7d1fcd1` | `2233471` |
|---|---|---|
| Cores, one sender per host | 2.69 / 2.11 / 2.16 | 1.93 / 1.89 / 1.83 |
| Allocation, MB/s | 348 / 351 / 350 | 176 / 183 / 199 |
| Cores, behind 3 simulated gateways | 2.47 / 1.86 / 1.96 | 1.72 / 1.61 / 1.59 |
| Allocation, MB/s | 475 / 464 / 472 | 216 / 214 / 216 |

## Where the time goes

Shares of one node's profile at `3dd593e`. No stage dominates.

| Stage | Share |
|---|---|
| Flush | 14% |
| HTTP, admission and deduplication | 14% |
| Raft, its log and its connections | 14% |
| Decompression and decoding | 13% |
| First merge | 12% |
| Rollups | 8% |
| Memtable | 8% |

**Bytes between nodes are at the floor of this design.** RPC payloads are 850 MB/s: 472 for two more copies of the log, 228 for the second copies
of flushed and merged parts, 127 for the inputs of merges, and 22 for rollups. With about 240 MB/s from the senders, that is half of what the
interfaces count, probably because a tunnel counts each byte twice. Less would take fewer copies, or no merge across shards.

## Changes

Unless stated, three nodes had a sixteenth of the hosts of the full fleet (`bench load --scale 1 --partition 0/16`), which gives a flush its
full-load shape. The variants ran at the same time, three times, on an otherwise idle 32-core AMD EPYC.

| Change | Own gain |
|---|---|
| [Group commit](group-commit.md) | 10 to 14% of the CPU time |
| Reused buffers for log entries, written parts, part chunks and the templates of a merge; measured only together | Allocation 333 / 341 / 348 to 272 / 278 / 269 MB/s. Cores 2.50 / 2.62 / 2.64 to 2.46 / 2.58 / 2.54. |
| Routing a gateway's batch by its first 32 KiB, instead of inflating it twice | Behind gateways, with the buffers: cores 2.46 / 2.22 / 2.13 to 2.29 / 2.00 / 1.85. Routing had been 11% of the profile. |
| Write buffers of the log kept up to 32 MiB | Their regrowth was 10% of one node's allocation. Not timed alone. |
| Reused memtables | Allocation 214 / 216 / 214 to 176 / 183 / 199 MB/s. Cores 2.00 / 1.93 / 1.89 to 1.93 / 1.89 / 1.83. |
| Fewer growth steps of a part's buffer | They were 8% of one node's allocation. Not timed alone. |

A memtable that a query has read is not reused, because results and caches can refer to its rows. So that gain ends while queries read the log tail.
[An earlier attempt](record-cpu.md) was judged in a benchmark in which a shard fills only two memtables.

## No gain

| Variant | Result |
|---|---|
| Transparent huge pages for the heap, by `madvise` | Cores 2.11 / 2.28 / 2.27 to 2.15 / 2.18 / 2.25, and behind gateways 0 to 2% less |
| Profile-guided optimization, with a full-load profile | Behind gateways 2.29 / 2.00 / 1.85 to 2.22 / 1.96 / 1.88 |
| Guessing the next attribute key, no interning of trace IDs, and skipping absent sparse columns in a merge | Within the noise of a busy machine, in process |

Not built: skipping zstd for hex digits and times, which do not compress. Timed per column, that is under 2% of decoding, memtable, flush and merge.

gRPC keeps the [cost of net/http](standard-http-server.md). Its profile is spread over frame writes (7%), the serve loop (6%) and the
reader (2%), for which net/http has no setting. gzip is a tenth of the profile behind gateways, and no other decompressor was measured.

## Later changes

**At full load they met the allocation target, and saved no measurable CPU time.** One run with the first two took 33.1 cores and 2.83 GB/s. One with all,
and with other work of the same period (`5f27bbb`), took 33.3 cores and 2.28 GB/s, before any move to the object store. Fsyncs of the log fell from 3,160 to 2,240 a second.

| Change | Own gain |
|---|---|
| A merge copies decimal and hex log variables without formatting them | Merge of logs in process, both variants at once: 1,078 to 873 ns a line, with equal sizes |
| Any shard of a node reuses a released memtable | Column growth was 27% of the allocation on three nodes, and is 5% at full load. |
| Reused memory of merge inputs and parsed bodies | A merge in process allocates 165 instead of 266 MB for logs, 34 instead of 97 for metrics, and 35 instead of 85 for spans. |
| Pooled responses of part reads | They were 4% of the allocation. Not timed alone. |
| [Group commit](group-commit.md) every 30 ms | About 2%, interpolated; not visible at full load |
| An anonymous batch is routed by the source of its connection's last four, which the leader verifies | 180 per-host senders with gzip, both variants at once: 49.8 / 42.0 / 42.5 to 44.1 / 40.5 / 39.1 CPU-s |
| A small zstd batch of a named source is routed without decompression | That was 6% of a profile of spans. Not timed alone. |
| A gRPC handler grows its stack once, at its start | CPU-s per million spans, all variants at once: 32.1 / 33.9 / 33.9 to 29.2 / 31.9 / 33.8 |
| The gRPC port sends small writes together | No CPU time (29.9 / 32.1 / 32.9), but 433,000 TCP segments instead of 598,000 in the whole cluster |

| No gain | Result |
|---|---|
| Decoding the batches of a group commit back to back, to keep the caches warm (`ad48283`) | Serving took 3.23 CPU-s per node in 9 s, against 3.24. Decoding is not limited by cold caches. |
| Building memtables only when rollups read them | The same share of the profile |
| Huffman coding without matches for pages of codes (`f3d6639`) | 2% of flush and merge, and merged metrics 5% larger |
| Parsing short numbers of log bodies in one pass | 2.5% of the flush of logs |
| Routing a gzip batch by its first resource | Impossible: the Collector writes a resource after its records. |

**Packets.** Three machines with the full load per node each had 5,300 packets and 72 MB a second, in and out. About half of the packets are the senders'
requests and their responses, one each. The tunnel processes took 0.47 cores per machine, and 0.38 in periods with 55 MB.

Not built, because each needs a new protocol: a third replica that gets only the headers until the second fails would save 237 of the 850 MB/s, and writing
the second copy of a flush to the nodes that will merge it would save 125. gzip is 19% of the CPU time behind gateways before the first merge; an own inflater
was rejected as a second parser on a public port.

## A bug found on the way

A merge keys the parsed bodies of each input block by an ID. If the selected rows of a block had no string body but its other rows did, the ID did not
advance, and that block's bodies replaced those of the previous one. Pending rows then referred to the wrong bodies. It takes a block that is split by a
time window or a task boundary. The test reproduces it as a panic; by the code, a block with enough bodies gives wrong text instead. 0.2.0 has the same code.
