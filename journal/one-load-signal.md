# One load signal

## Problem

In 0.6.0, a zone outage at the full load failed 77% of the investigations, and they kept failing after the zone had returned. Without any fault, 72 nodes had 277 elections in
10 minutes, and senders minutes behind. Nine controllers reacted to load. Most compared a node's slot time with the median of the nodes.

- Slot time had 37% of a process's CPU time. HTTP, Raft, the collector and the kernel's network stack hold no slot.
- A median says nothing once half of the nodes are saturated, which is when it matters.
- A lowered speed weight lasted 10 minutes, while a host withholds processors for a median of 20 s.
- Nodes that refused batches spent as much slot time on merges as on flushes.

## The signal

| Option | Verdict |
|---|---|
| CPU time of the process, or `/proc/stat` | Not built. A saturated machine shows 9% idle, and a process gets 2.4 of 4 cores, so no threshold is absolute. |
| The standing delay of ingest's queue alone | Insufficient. On 24 machines it was the first cause in 3 of 43 episodes, and the scheduler's delay in 39: goroutines wait in Go's run queues before they ask for a slot. |
| **The delay of a timer and one `Gosched`, with that queue, fsyncs and memtables** | Chosen. It includes whatever takes the processors, and needs no knowledge of the machine. |

Delay cannot tell how much capacity is left, so a successor is chosen by `Busy`: the sampled count of running and runnable goroutines, without merges.

The thresholds were guesses, and then checked on 24 four-core machines at the full load. The senders began 85 s behind. Every node was behind for 75 to 148 s by the first quiet sample,
and the cluster caught up in 160 s at up to 8 million records a second, with 23 elections under the old rules for leaders. In three later samples around rounds of 200 investigations, the scheduler's delay was 0 to 0.9
of its threshold, and `Busy` 0.4 to 0.92. Between those samples, 22 nodes were behind for at most 5 s more. Two guesses changed: a node has room up to a `Busy` of 0.8 instead of 0.75, and memtables recover
at 45% instead of 40%, because healthy ones reach 38%.

## Merges

A task takes about 18 CPU-s, so aborting it whenever its node is behind would waste half of that each time, and could repeat forever: the merge itself makes the node behind.
A task therefore pauses at its next `Yield`, and moves only after 10 s and if another node is free. With over a third of the nodes behind, the others could not do all merges, so none starts.

The first design subtracted the whole bound from the age of the backlog in `pacing`. That is stateless, but would let a backlog with any other cause grow for 10 minutes too. It now subtracts only the time
for which merges were deferred, and a new planner assumes that they were. In `TestDeferredMergesLimitIngestOnlyBeyondTheirBound`, 9.5 minutes without merges cause no refusal.

## Leaderships

Every node computes the same plan from the catalog and the heartbeats, with one transfer from and to each node, and executes its own. Purely local choices would all pick the idlest node. A planner on the catalog's leader would
need a command, and lacks the followers' progress.

`TestLagStaysShortWhileHostsWithholdProcessors` is a fluid model of 72 nodes with 66 random episodes of 35 to 70% speed in 10 minutes. It has no merges, and elections cost nothing.

| Rules | Longest lag, s | Transfers | Transfers in an hour with one of six nodes at a tenth |
|---|---|---|---|
| Fixed leaders | 126 | 0 | 0 |
| To a node with room, or else to any below its share | 9 | 242 | 32 |
| That fallback only if most nodes were behind; a successor keeps its shards for 10 s | 13 | 190 | 2 |

The first rules had a cycle. A successor was behind while its new senders caught up, so it gave a shard to the slow node, which was below its share. A slow node still sheds more than necessary, until its
lag is gone, and gets shards back later. A node gives up the shard with the shortest log, and keeps its last for a minute, so that a shard that overloads any node does not circulate.

### Why saturated nodes lost elections

Six processes with CPU quotas of 0.37 cores ran through a zone outage, with the reason of each loss logged. Three seconds after the return, one node was silent for 1 to 2 s. It lost all six leaderships
and the catalog within a second. [Timeouts](election-timeouts.md) rise only after two long gaps, so the first was fatal, and in 0.6.0 each shard then returned to its preferred leader. The guess had been a lapse of the catalog's
lease. That caused one of 42 losses, on a node that had just returned.

A node that was behind in the last 20 s now gets 3 s. In virtual time, a stall of 2.2 s cost three of three leaderships before, and costs none. The price is a failover after 3 s instead of 1 if such a machine falls silent.
A refused connection restores the short timeout. What stalls the process was not found.

## The outlier's CPU signals

The plan was to delete them. One of six one-core nodes was stopped for 90 ms of every 100, under a light load. Each build ran once, on a machine with a load average of 44 to 250.

| p99 in s, from 30 s after the onset; healthy before | Acknowledgements | Investigations | The node |
|---|---|---|---|
| With the CPU signals | 0.29; 0.11 | 0.49; 0.20 | Degraded, no leadership |
| Without them | 0.82; 0.14 | 2.4; 0.20 | Ready. It shed its four leaderships 3 s apart. |

A node that is behind gives its work away, but still gets clients. Only a degradation takes it out of the load balancer, so the signals stay. A first attempt without the whole probe
looked harmless, at 0.27 and 0.68 s, but there the network signal had mistaken the pauses for slow round trips, and degraded the node. The 24 machines had no degradation.

## Priorities

Flushes and the background classes together get half of the processors, and an investigation within its guarantee waits for no slot. Goroutine samples from the 24 machines then showed another wait. `acquire` called `Gosched`
while it held the slot, and those goroutines were about half of the slot time of investigations and analyses. The wait also ended their slice. They now reschedule once per 2 ms of work.
**`BenchmarkBurstOnABusyNode` shows no gain from that:** 17.7 against 17.4 ms for a burst, in three alternating runs, where the spare processors allow 12. Its run queues are short. The change stays because slot time
now measures work.

## Not measured, or not solved

- The measurements here have none of the rules for leaderships on separate machines, and nothing on 72 of them.
- With CPU quotas, the mean lag stayed at 49 s for 100 s after the zone's return. The quotas were 87% of the unthrottled demand, on a machine with a load average of 200, so that run cannot judge the recovery.
- While no node has room, a slower one keeps its share. With all six nodes saturated, the one at a tenth kept four leaderships for up to a minute, until a degradation.
- Shards count equally. A node with several busy ones sheds some only once it is behind.
