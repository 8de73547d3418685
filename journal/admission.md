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

**Failure: large batches starved.** A batch first needed its size in tokens, or a full bucket if it exceeded the burst. A tenant at its limit
never has a full bucket, because its small batches take the tokens, so the large one got 429 forever. Any batch now passes while the bucket is
not in debt, and the debt keeps the long-run rate (`TestSmallBatchesDoNotStarveABatchAboveTheBurst`). The memory budget had the same flaw: a
request above its share had to be its signal's only one (`TestRequestAboveItsShareRunsBesideSmallOnes`). A request above the node's whole
in-flight limit still passes only on a node that has no other.

## Without a configured rate

**Wrong guess: memory shares and a fair queue for decoding are enough.** The budget of a large machine is gigabytes, so the first burst run
refused nothing. The excess waited in connections and run queues that all tenants share, and the quiet tenant's p99 went from 68 ms
to 4.1 s (one run, at a load average above 100).

A fixed limit on batches in flight is either too low for a slow disk or too high to protect anyone. So each shard's leader adapts a window
per tenant to its commit latency. The window is per shard because a stalled shard would otherwise hold the slots of the healthy ones.

**Failure: the first controller throttled a lone tenant.** At full load on 24 machines it refused batches with a quarter of the
processors idle. By our reading of the code, commits of over 100 ms had cut the window to 8, although a slow disk needs more batches per
fsync and not fewer. A window now shrinks only while another tenant is active, and for a steady tenant only while goroutines wait for a processor.

## Results with the window alone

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

**With a limit the 2x target held. Without one it was missed.** The cluster usually absorbs the whole burst, and the window shows no gain in
that case; the 1,088 ms run had a busy host. Throttling harder does not help either, which suggests a few stalls of tens of milliseconds
instead of a standing queue. Their source was not identified then: tmpfs lowers the p99 in two runs of three, so the disk is at most part of it.
Both tenants share one benchmark process, which may contribute.

The retry storm at `d78942a` drains 180,000 batches in 8.3 / 6.2 / 5.1 s, with 31,000 to 46,000 retried attempts and no duplicate. A node
peaks at 915 to 934 MiB of a 1,024 MiB budget. The sources share 15,000 connections, because of the limit on open files.

## What delayed the quiet tenant

Execution traces of all five nodes, on a loaded machine, showed three kinds of stall:

| Stall | Length | Cause |
|---|---|---|
| `accept4` | 17 to 37 ms, on every node at once | The window queued the excess for 0.5 s, so the sender opened thousands of connections. Each doubling of the descriptor table waits for an RCU grace period: a test program's `open` took 26 to 35 ms at descriptors 256, 512, ... 4,096, and never 2 ms after the table was sized in advance. |
| Phase changes and assists of the garbage collector | 5 to 90 ms | The heap grows from tens to hundreds of megabytes within seconds. Memtable builders ran for 25 to 80 ms without a pause while their columns grew. |
| Runnable consensus loop or log writer | 18 to 29 ms | Five nodes, each with 16 processors, on the same 16 cores as other jobs |

Each tenant then got its own sender process on other cores, and one factor at a time was removed on an otherwise idle VM. These are single runs
of 6 s at `769b9ca`; runs during which the VM's host was heavily contended are in parentheses.

| Variant | Quiet p99 before, ms | During, ms |
|---|---|---|
| Unchanged | 3.6 (15.6) | 37.5 (104) |
| No flush | 3.7 (8.4) | 216 (34) |
| tmpfs | (28.0) | (31.5) |
| tmpfs, no flush | (3.9) | (11.1) |
| tmpfs, `GOMAXPROCS=4` | 2.3 | 5.9 |
| tmpfs, transparent huge pages always on | 2.0 | 5.0 |
| tmpfs, no flush, `GOGC=off` | 2.4 | 5.9 |
| Unchanged, but a burst of 8x | 4.2 | 7.2 |

**Wrong guess: removing the stalls is enough.** Without a disk, flushes or garbage collection, storing the whole burst still multiplies the p99
by 2.5. Flushes are not the cause, and the shared benchmark process was at most a part. The burst has to be refused.

**Wrong guess: a window limits the rate.** One slot per shard at 2 ms per commit is 500 batches a second, most of this burst. That is why a
stricter window had gained nothing.

## A rate limit from the commit latency

| Option | Verdict |
|---|---|
| Always cap a tenant at a multiple of its usual rate | Needs no signal, but refuses bursts that harm nobody, such as a backfill on an idle cluster. Not built. |
| Limit on the receiving node, by the other tenants' latency | Refuses before the body is read. But a client that changes its node looks like a burst, and a quiet tenant gives too few samples. Not built. |
| **Limit on the shard's leader, while the p90 of all commits is above 1.25 times the usual p95** | Chosen. The burst itself supplies the samples, and the excess is refused at once instead of holding connections. |

The guaranteed rate is twice the tenant's average, and that average includes what the limit admits. A lasting burst therefore becomes the normal
load within 5 minutes, and the quiet tenant's p99 then is what that load causes. Freezing the average would let one idle tenant cap another's
growth for good. The window remains for overload.

Alternating runs of 6 s, with separate senders for both versions. The quiet tenant was never refused, and the counts were exact.

| Limit | Version | Quiet p99 before, ms | During, ms | Burst stored |
|---|---|---|---|---|
| None | `9640243` | 3.4 / 3.4 / 3.9 | 49.5 / 6.8 / 9.2 | 12.3x / 20x / 17.8x |
| None | `84ff40e` | 3.1 / 3.3 / 3.5 | 3.8 / 4.5 / 4.4 | 3.4x / 3.4x / 3.8x |
| 2x | `84ff40e` | 3.3 / 3.4 / 3.6 | 4.0 / 4.1 / 4.3 | 3.0x / 3.0x / 3.3x |

`84ff40e` also has other changes of the write path. At `bd657cf`, just after the limit and the sized descriptor table were added, six runs of 8 s
had 3.1 to 3.4 ms before and 3.6 to 5.3 ms during the burst. The gain of the descriptor table alone was not measured on the cluster. Three runs of
36 s at `a3a903d` had ratios of 1.4, 1.25 and 1.2.

The price is that the burst stores about 3x instead of up to 20x. A burst of 8x had stayed within the target in one run, so the threshold is
stricter than necessary here. It was not tuned.

The runs behind the figures in [Overload](../docs/overload.md#measurements):

| Measure | Three runs |
|---|---|
| Quiet p99 before and during a burst of 36 s, which stored 2.7x to 3.2x, ms | 4.5 / 3.2 / 3.4; 6.2 / 4.0 / 4.1 |
| Storm: second batches acknowledged, with a node killed and restarted, s | 4.5 / 4.9 / 4.1 |
| Storm: 120,000 resends and 60,000 new batches acknowledged, s | 7.1 / 5.5 / 5.3 |
| Storm: peak RSS with a budget of 1,024, MiB | 886 / 892 / 889 |
