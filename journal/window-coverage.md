# Window coverage at full scale

## Problem

Each investigation asks whether its window is complete for its services. The coordinator fetched and indexed the stream table of every shard
for each epoch. With 24 nodes, 96 shards and 180,000 streams, that is the same work 24 times, and 200 investigations at once use up to three epochs.

`BenchmarkCoverageRound` has that shape, in one process over loopback, with empty caches and half a flush interval of unflushed headers. The old
design took about 10 CPU-seconds and 50 MB per node, against 3 CPU-seconds per node for a whole round of investigations.

## Options

| Option | Outcome |
|---|---|
| A digest per shard and cut, with each service's lowest watermark | Not built. A shard has 625 sources of about 580 services, so the digest is as long as the table. A window that ends near the present needs the rules for most sources anyway. |
| A column of watermarks per cut, over a cached directory of streams | Not built. With empty caches or host churn, every coordinator fetches the directory, which is the old cost. |
| **Send the window to the shard's leader, and return only findings** | Chosen. It has no state on the coordinator, and each table is indexed once. A request is one RPC per node. |

Only shared sources need all shards, so their progress is returned unjudged and merged on the coordinator.

## Measurements

A quiet 32-core AMD EPYC, alternating, three runs. All 24 nodes share it, so a real node has three times the cores.

| Version | Sources | CPU-s per node | MB per node | Slowest request, ms |
|---|---|---|---|---|
| Tables on every coordinator (`55325dc`) | All current | 10.4 / 10.7 / 9.5 | 49 / 51 / 50 | 11,036 / 10,831 / 9,547 |
| | A sixth silent | 9.8 / 9.3 / 9.2 | 44 | 11,051 / 9,838 / 9,774 |
| Findings from the leaders (`f57c9ba`) | All current | 0.18 / 0.16 / 0.16 | 0.72 | 179 / 162 / 145 |
| | A sixth silent | 0.24 / 0.21 / 0.21 | 1.11 | 236 / 193 / 206 |

The steps, one run each on the shared machine with 4 threads and a load average of 27 to 42, all sources current:

| Step | CPU-s per node |
|---|---|
| Findings from the leaders; a replay copies each stream once instead of once per header | 0.31 |
| The index is sorted arrays with one covered-through time per source; adjacent cuts share a replay | 0.21 |

The aim was 0.1 CPU-seconds. In the last profile, the replay of headers into the first table is 30%, building its index 8%, garbage collection 18%, and the
coordinator's merge 16%. The first two shrink when a shard was read within the last flush interval. A shallow copy of the live table every few
thousand entries would remove most of the replay, at a cost on the write path; it was not built.

## Failures

- **The first fallback amplified overload.** A coordinator whose call timed out checked those shards itself, so one slow node made all 24 fetch
  its tables, and more calls timed out. A failed call now goes to the next replica, which is the same one for every coordinator.
- **The earlier benchmark measured the wrong thing.** It timed the check of tables that were already in memory, at 9 ms, and missed the transfers.
