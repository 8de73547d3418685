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

## A bug found on the way

A merge keys the parsed bodies of each input block by an ID. If the selected rows of a block had no string body but its other rows did, the ID did not
advance, and that block's bodies replaced those of the previous one. Pending rows then referred to the wrong bodies. It takes a block that is split by a
time window or a task boundary. The test reproduces it as a panic; by the code, a block with enough bodies gives wrong text instead. 0.2.0 has the same code.
