# Slow nodes and cut links

## Problem

Health was binary. In `slow_node_stalls_cluster`, one node of six at a tenth of its CPU raised the investigations' p99 from 0.7 to 36 s and
that of acknowledgements from 0.09 to 3.1 s. With 2 s fsyncs they were 57 and 30 s. Every rollup advance needs every shard's leader, and every
fleet-wide investigation every owner, so the slowest node sets the pace.

## What to measure

| Option | Verdict |
|---|---|
| The latency of real RPCs, as callers see it | Only for a node's own choice of replicas. A handler waits for other nodes and for the bucket, and the owner of the incident's service is always slowest. The samples also end with the node's work, so it would flap. |
| Commit latency | Not built: it includes the followers, and ends with the leaderships. |
| **Latencies that depend on one machine, reported by itself** | Chosen. The catalog's leader keeps no history, so a new one decides after 3 s, and a slow one has the same view as any other. |

The statistic is the fourth highest of sixteen 2 s means. Consecutive intervals would miss a pause of 1 s in 5, and a mean would count one long stall.
The peers' value is the same statistic, so their noise raises the threshold.

## Wrong guesses

Six processes shared eight cores with other work, at load averages of 60 to 150. Each figure is of one run.

| Guess | Result | Change |
|---|---|---|
| The mean round trip measures the network | A healthy node that was busy with a backfill had 56 ms against 9. A loss of 20% took 14 and 27 s to exceed that noise. | The shortest round trip plus the cost of retransmissions. Peers then have 0.4 to 1 ms. |
| One poll per peer and second is enough | A loss of 20% still took 22 and 26 s. | 25 pings a second after a retransmission: 9 s. |
| A late timer shows every lack of CPU | Nine competing processes hardly delay it, because the kernel runs a sleeper first. The node was degraded for its network, and returned during the fault. | A computation of 8 ms every 2 s. |
| A process is either busy or starved | With that threshold on the computation, three nodes of an overloaded cluster became outliers at 45 to 130 ms against 8. | A continuous correction by the CPU used, and twice the ratio if the peers are slow too. |
| A cap of a quarter is enough | With two slow nodes of six, 4 of 6 investigations got 503. | A third, which a cluster must spare for a zone anyway. None failed. |
| A disk with slow reads stays an outlier | Without reads it returned after 40 s. | A degraded node reads a random range every second. For a CPU quota it runs a load test, which has not run against a real quota. |
| It is enough to route new work elsewhere | Two investigations that began before the detection still timed out. | Peers abort their bulk calls to the node, and it forwards its running investigations. |

## Results

Eight users; p99 from 30 to 55 s after the onset. Healthy runs had 0.07 to 0.3 s and 0.3 to 2.1 s, depending on the machine's load.

| Fault | Detected after, s | Acknowledgements, s | Investigations, s |
|---|---|---|---|
| A tenth of the CPU | 10 | 0.06 | 0.39 |
| The same on the catalog's leader; clients ignore `/ready` | 10 | 0.29 | 1.1 |
| 2 s fsyncs on the catalog's leader; clients ignore `/ready` | 17 | 0.04 | 0.25 |
| A pause of 1 s in 5; clients ignore `/ready` | 21 | 0.72 | 1.6 |
| Nine competing processes, in two runs | 14, 31 | 0.13, 0.03 | 0.95, 0.13 |
| 150 ms per disk operation | 10 | 0.15 | 1.2 |
| A round trip of 100 ms | 9 | 0.05 | 0.32 |
| 20% loss | 9 | 0.07 | 0.46 |
| 20% loss; clients ignore `/ready` | | 1.5 | 3.5 |
| 5% loss | Not reliably | 0.21 | 1.4 |
| Two nodes at a tenth | 12 | 0.05 | 4.7 |
| One node at half, or all at 40% | No outlier | | |

Nodes returned 20 to 29 s after the fault's end. With two slow nodes, a twelfth of the rollup partitions have both replicas on them; a third replica is not built.

## Cut links

If the catalog's leader is at one end, the other end is down but still commits through the third zone. It now asks its peers whether they reach the
catalog, and hands over to those that do. Readiness cannot simply require the catalog, whose outage would then stop all ingest. If the leader is in
the third zone, all nodes are up, and the leader degrades a greedy vertex cover of the cut links. Relaying calls through the third zone would keep all
nodes in service, but needs a second path for every kind of call, and was not built.

With dropped packets, and with refused connections in either direction, the leaderships moved after 5 to 6 s. Acknowledged data was invisible for at most 3.7 s,
and no investigation failed. A client that ignores `/ready` can still get 503 from the end that was taken out.

## Starved peers

`TestCrashesOnSlowDisksLoseNothing` once kept a healthy node degraded for round trips of 15 ms, at a load average of 400. A poll of 200 ms counted as a lost packet
unless the caller's own probe had waited, so the least starved node saw the most loss: in a unit test, 76 ms if a quarter of the polls wait 300 ms for the peer. An
answer now carries the peer's longest stall of the last 1 to 2 s, including one that its probe has not yet seen end, and the time in the handler, which can wait
for a disk after a restart. That gives 1 ms. The kernel's count of retransmissions would be exact, but is only on Linux, and sees no loss beyond a proxy. The
failure itself was not reproduced.
