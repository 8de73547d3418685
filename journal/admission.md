# Admission

## Problem

One tenant bursts 20x, or 60,000 sources resend at once. Memory must stay bounded, and a quiet tenant must never be refused and should
keep its acknowledgement p99 within 2x. `go run ./bench burst` and `go run ./bench storm` reproduce both.

## Cluster-wide rates

| Option | Outcome |
|---|---|
| The rate divided by the node count | Not built: a client of one node would get a fraction of its rate. |
| One owner per tenant, with leases | Not built: an RPC on the request path, and a failover of its own. |
| A replica of the bucket on every node, with usage broadcast | Chosen. In `TestRateIsClusterWide`, 20x the rate through one node or five admits the rate plus the burst, within 1%. |

The leader charges the bucket after decompression, where the size is exact. The receiving node only refuses early when it is empty.

## Without a configured rate

**Wrong guess: memory shares and a fair queue for decoding are enough.** The budget of a large machine is gigabytes, so the first burst run
refused nothing. The excess waited in connections and run queues that all tenants share, and the quiet tenant's p99 went from 68 ms
to 4.1 s (one run, at a load average above 100).

A fixed limit on batches in flight is either too low for a slow disk or too high to protect anyone. So each shard's leader adapts a window
per tenant to its commit latency. The window is per shard because a stalled shard would otherwise hold the slots of the healthy ones.

**Failure: the first controller throttled a lone tenant.** At full load on 24 machines it refused batches with a quarter of the
processors idle. By our reading of the code, commits of over 100 ms had cut the window to 8, although a slow disk needs more batches per
fsync and not fewer. A window now shrinks only while another tenant is active, and for a steady tenant only while goroutines wait for a processor.

## Results

Two tenants at the 1/100 load, then one at 20x for 6 s. Five nodes on 16 cores of an idle machine. The quiet tenant was never refused, the
other got only 200 and 429, and the stored counts were exact in every run.

| Limit | Variant | Quiet p99 before, ms | During, ms | Burst stored |
|---|---|---|---|---|
| 2x | `3bfd1b1` | 3.3 / 3.6 / 4.2 | 4.4 / 4.4 / 4.9 | 3.7x, with the 5 s bucket |
| None | `b26af16`, window disabled | 5.2 / 4.1 / 4.3 | 1,088 / 46 / 40 | 19x to 20x |
| None | `3bfd1b1` | 4.1 / 4.0 / 3.4 | 44 / 49 / 54 | 20x |
| None | `94bc639`, memtables built off the apply path | 3.2 / 3.2 / 3.3 | 44 / 10 / 36 | 20x |
| None | The same, flush at 16 MiB | 3.3 / 3.5 / 3.2 | 13 / 38 / 11 | 20x |
| None | The same, paced writeback of parts | 3.5 / 3.0 / 3.2 | 37 / 20 / 39 | 20x |
| None | The same, a stricter window and `GOGC` 100 | 4.0 / 3.7 / 3.4 | 39 / 31 / 73 | 15x |
| None | `d78942a` | 5.2 / 3.3 / 3.2 | 192 / 26 / 15 | 9.9x / 20x / 19.9x |
| None | The same, data in tmpfs | 2.6 / 2.8 / 2.6 | 6.6 / 28 / 9.0 | 20x |

**With a limit the 2x target holds. Without one it is missed.** The cluster usually absorbs the whole burst, and the window shows no gain in
that case; the 1,088 ms run had a busy host. Throttling harder does not help either, which suggests a few stalls of tens of milliseconds
instead of a standing queue. Their source is not identified: tmpfs lowers the p99 in two runs of three, so the disk is at most part of it.
Both tenants share one benchmark process, which may contribute.

The retry storm at `d78942a` drains 180,000 batches in 8.3 / 6.2 / 5.1 s, with 31,000 to 46,000 retried attempts and no duplicate. A node
peaks at 915 to 934 MiB of a 1,024 MiB budget. The sources share 15,000 connections, because of the limit on open files.
