# Partials before the cut

This replaces "Replicas pull each epoch" in [rollups](rollups.md).

## Problem

After each seal, every replica requested the epoch's partials from every leader. A read under a new snapshot therefore waited for the slowest of all
machines, and so did each investigation. A temporary sleep in one leader's build reproduced that on six nodes; see the first table.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who waits | Snapshots take the newest epoch whose rollups are ready: a slow leader then delays all sources. A cut for each tenant: every user of `Epoch.Cuts` changes. | The leader withholds its report. To the catalog that is a delayed message, provided that it keeps the time and the catalog index of its capture. |
| Built, or delivered too | Report once built, and pull after the seal: the pull still crosses the slow machine's scheduler and network stack. | Deliver first |
| When | With each heartbeat: 2.5 times the messages, and smaller partials that repeat more keys | Once for each seal, timed to end just before it |
| A slow replica | Wait for all, or for a fixed time, which cannot tell a slow replica from a slow leader | 40 ms after half of the nodes have answered |
| Which partitions a node gets | Computed from the placement, which lacks the replicas that are being handed over | Its response to the previous delivery lists them |
| A leader that is stalled | Withhold without a limit: breaks the 10 s of freshness | Report after 4 s. The leader then refuses requests, so a follower decodes and summarizes. |
| A flush, which raises the cut to an arbitrary index | Nothing: some of the three flushes a second would cause a pull | Its commit waits for a report that includes it |
| Flushed ranges | The requester summarizes them, as first planned: after a restart of all nodes, each of 24 would read every flush | A replica that alone is 15 s behind [copies](repair-before-serving.md) instead. If all are behind, the leader summarizes once for all. |

**Spread senders are not solved.** Their acknowledgement needs a report that includes the batch, within milliseconds. Such a shard reports at once and is pulled as before.
A cluster in which every shard has spread batches all the time gains nothing. That needs another way to order spread batches than the report fence.

## Measurements

Six nodes with 24 shards at 0.8% of the full load, on one machine with a load average of about 50. The old and the new build ran side by side, once, for 25 s a row.
The read is `GET /api/v1/services/names`, seven times a second. The sleep is for each log range, so it adds up in the old build.

| Sleep on one leader | 0.6.0: read p50, p99 | New: read p50, p99 | New: worst freshness so far |
|---|---|---|---|
| None | 6 ms, 72 ms | 6 ms, 60 ms | 0.5 s; 0.6.0 had 0.7 |
| 0.3 s | 6.1 s, 12.7 s | 19 ms, 242 ms | 1.5 s |
| 20 s | 37 s; 72 reads timed out | 22 ms, 800 ms; none failed | 3.8 s |

Without a sleep, the nodes took 1.57 and 1.54 cores, and received 237 and 241 KB/s of partials.

On 24 four-core machines at the full load (ea41566a), over four minutes with rounds of investigations:

| | |
|---|---|
| Log ranges requested after their seal | 39 of about 1.1 million |
| An advance | Mean 16 ms; 92% within 32 ms, and 99.7% within 128 |
| A preparation | Mean 77 ms, one for each seal and node |
| Partials | 23.5 MB/s; 0.6.0 had 23 |
| CPU time, from a profile | About 3.0 cores: 1.6 to build, 0.3 to send, 0.3 to apply and 0.7 to merge. 0.6.0 had 3.3, on other machines. |

Each pair of nodes still has one call for each seal. With 72 nodes that is 144 calls a second from each, as before while investigations ran. It was not measured.

## Wrong guesses

The first 160 s of that run were a catch-up at 8 million records a second, with 23 moves of leaderships.

- **I let a new leader report at once,** expecting a short pull. Every node had 12 to 23 advances of over 0.5 s, mostly of seconds, which matches the moves: the successor has to decode
  the entries first. It now prepares from its predecessor's last cut. Its first acknowledgements wait for that, for at most the 2 s of the report fence.
- **The deliveries were kept for 20 s,** or about 12 s at that rate. Two nodes requested 17,000 ranges each, which is all of 90 s. The likely cause is that one long request
  outlasted their deliveries, after which they needed flushes; each was the other's peer, so neither could copy. Deliveries now get three times the memory.

Both changes came after the run. The first has a test in virtual time; neither is measured on separate machines.

## Reads

`BenchmarkRecentRead`, once, on a saturated machine: the version of a partition's time range takes 0.3 µs, and a service's row count, which identifies its rows
between epochs, 9 µs. Three minutes of a service's health take 160 µs, and one minute of all its tables 140 to 160 µs, over half of it in decoding and grouping keys. In the profile of the rounds
at the full load, all reads of rollups had 3% of the CPU time, so they were left as they are.
