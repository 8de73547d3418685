# Limits that were losses or wrong answers

The [promise check](independent-promise-check.md) found five documented limits inside the fault model.

## A delayed first delivery

Records from over 50 s before an origin's first delivery were covered at once. After an outage, a Collector's oldest requests are still in
backoff when the newer ones arrive, so they entered a complete window.

| Option | Result |
|---|---|
| Always wait 50 s | Not run: no replay that leaves its source open would get `no_anomaly`. |
| Wait unless the whole service is new and has 15 minutes of history | 8 of 32 replayed investigations became `inconclusive`: every healthy one. The recordings have 6 to 11 minutes. |
| **The same with 5 minutes**, the Collector's default retry time, and a gap for 50 s | Chosen |

A new service after a longer outage cannot be told from a recording, hence the gap.

## Retirement on silence

Never forgetting an origin takes unbounded memory, and a shard cannot see successors in other shards. A spill therefore leaves one closed
origin, `@forgotten`, per service and signal, and investigations turn it into a gap. It travels as a transfer in the spill's own command, so no
format changed. The cost is a gap for pods that did have successors: a fleet that deploys daily without closing its streams always has it.

A scale-down is now tested strictly first. Only if that fails is a fall within the noise accepted, with a gap.

## A copied directory

[One case remained](restart-after-a-slow-exit.md): a copy runs elsewhere, and the original restarts with a matching stamp in `/dev/shm`.

| Option | Decision |
|---|---|
| A new identity on another `machine-id` | Rejected. Moving two volumes at once would discard two replicas, and clones share the ID. |
| **The voters are the witnesses** | Chosen |

A copy has no stamp file, so it already needed the reports of both other voters. But they saved its stamp up to a second later, and the
original could waive both reports on the word of a non-voter. Now a voter fsyncs the stamp before its first report to a boot, and a replica
waives a report only once it has another. That costs one fsync per restart and voter. A voter with a full disk no longer reports.

## The scrub period

At 8 MiB/s, a pass over 20 TB takes 28 days. The rate now follows the size, for a pass of 3 days: 77 MB/s at 20 TB. Objects keep the fixed
rate, because 13 months of the full load would need 1.5 GB/s.

## One ordered stream

Three nodes with `GOMAXPROCS=2` on a saturated 32-core AMD EPYC (load 180 to 200), so these are lower bounds. Each batch had a sequence
number and 8,192 log lines (1.2 MB, 0.4 MB with zstd). Three alternating runs of 2 s, in thousands of lines a second:

| Streams | Batches in flight | Rate |
|---|---|---|
| 1 | 1 | 62, 180, 121 |
| 1 | 8 | 119, 146, 255 |
| 8 | 8 | 163, 381, 241 |

One of 50 gateways carries 30,000 a second, and a host 25. Dividing a sender among streams was rejected: each shard has its own cut, so a
snapshot would hold no prefix of the sender. Waiting for a report to the catalog between batches, as spread senders do, restores the prefix but
leaves one batch in flight, which is slower than one stream.
