# The two commits of an investigation

**The pin now commits beside the analysis, and the report goes to a shard that the same node leads, with an early hedge.** The report's tail is
several times shorter. Its median, about 25 ms at the full load, is what a Raft commit costs on those machines.

## Problem

An investigation pinned its snapshot, analyzed it, and stored its report. At the full load, 0.6.0 had medians of 30 to 80 ms for the pin and 20 to 30 for the report,
and a p99 of 0.17 to 0.26 s and 0.12 to 0.69 s. The limit of the whole request is 0.15 s.

## Changes

| Change | Before |
|---|---|
| A. A report goes to a shard that its node leads, unless that node is behind. After twice the usual time, at least 15 ms, it also goes to another leader, which is preferred for 5 s if it wins. | One of eight fixed sources, and another after 2 s |
| B. The records of internal tenants take no CPU slot. | A report queued among ingest's batches, on both nodes. |
| C. A round of pins starts 2 ms after the previous one, with up to eight in flight. | It waited for that one's commit, so most pins of a burst took two. |
| D. The catalog's appends use the connection of the heartbeats. | They queued behind the shards' payloads. |
| E. The analysis starts on the node's newest epoch, and starts again if the pin gets a later one. The stored report has the pin's ID. | It started after the pin. |
| F. The leader's answer names the pinned epoch. | The node also waited for the feed. |

## Measurements

Five processes on one busy machine took `bench load --scale 0.015`. Four of them got 40 bursts of 32 investigations of an empty tenant. In the second case, the fifth was
stopped for 100 of every 200 ms. **This is one run of each build, without D to F, so only large differences count.**

| ms: median, p99 | Before | With A to C |
|---|---|---|
| Pin | 12, 67 | 12, 35 |
| Report | 10, 49 | 10, 24 |
| Pin, one node at half speed | 39, 168 | 24, 92 |
| Report, one node at half speed | 26, 176 | 20, 57 |

The whole requests were no faster in the second case, because their reads waited for the stopped node. Only C can affect the pin, and only A and B the report; those two were not separated.

On 24 machines at the full load, ea41566a had A to D. These are the ranges of 16 rounds of 200, on other machines than those of 0.6.0:

| ms | Median | p99 |
|---|---|---|
| Pin | 29 to 104 | 78 to 321 |
| Report | 14 to 52 | 75 to 172 |

So C and D gained nothing visible there, and a pin needed E. An fsync took a mean of 1.8 ms. The rest is presumably the dozen wakeups and the network hops of a commit on busy machines, which
were not timed singly. E and F were not measured by themselves. E saves the shorter of the pin and the analysis, except when a seal comes first. That should be the pin's latency
over the 500 ms between seals, or a tenth of the requests, which then take as long as before. `Server-Timing` now has as `pin` only the time that the analysis did not overlap.

## Not built

| Option | Why not |
|---|---|
| Pinning exactly the epoch that the node has, so that nothing starts again | A node with a late feed would give a new snapshot an earlier epoch than an existing one, against the promise of prefix consistency. Merges also assume that only the newest epoch gets pins. |
| Sharing one pin between requests, or pinning ahead | A release would end another user's snapshot, and the quota and the listing count pins. |
| Batching reports | A node has about eight in a burst, and Raft already syncs them together. |
| A faster encoding | `Put`, which encodes the JSON once, had 0.1% of the nodes' CPU time during rounds. |
| Skipping the group commit | Reports and catalog commands already did. |

A pin still depends on the catalog's leader, which hands over when it is behind. A stall of that node delays every request that has finished its analysis.

## What failed

The first writer tried only the best four shards in each round. A test with one working leader, which had the worst penalty, never reached it. Each round now has four more.
