# Where the time of the main job goes

**This is a fifth of the full size**, the most that one machine of 32 vCPUs holds; no cluster of machines was available. Each node has the load of one of the [24 at full size](../docs/scaling.md).
A round of 200 investigations takes 1.5 to 12 s, which is 4 to 29 times the limit. The nodes compute for most of that time, so they need less work. Neither the tail nor waiting dominates.

## Method

One run of c1b3e1b0, on an otherwise idle AMD EPYC virtual machine. Five nodes have 4 vCPUs and 10 GiB each, and the generator and the object store share 12. They ingest 1.0 million records a second from 832 services with twelve incidents.
The data is in memory (`tmpfs`) and the network is loopback, so **disks and links cost less than on separate machines**. The baseline is hot.

    taskset -c 20-31 bench investigations --config CONFIG --nodes 5 --cores-per-node 4 --shards 20 --scale 0.208 --seed 92 \
      --baseline-ages 1h --window 3m --start IN_170_SECONDS --warmup 0s --round-interval 4s --profile-dir DIRECTORY \
      --cases first,idle,own,cold,alone,users,sustained --users-duration 30s --users-period 30s

A temporary change of `stepTimer.endStep`, which is not in the repository, logged each step of each request. `/proc/stat` was read every 50 ms, and the goroutines of one node every 250 ms.
CPU profiles of each round's first 4 s divide the busy time into computing, socket calls and file calls.

**The limit** is the time of a round if its requests shared all work. One fleet-wide request with empty caches examines every service and incident, and took a median of 5.5 CPU-s beyond ingest.
Ingest takes 6.8 of the 20 cores, so that is 5.5 / 13.2 = 0.42 s. It assumes today's algorithms and ingest. A lower bound for any algorithm was not derived.

## Table

Times are seconds from the start of the round. A node has finished a step when its last request has. Of five nodes, the third is half, and the fifth is both 90% and the last, so the tail is measured in requests.

| | `first` | `own`, round 1 | `own`, round 2 | `cold`, round 2 |
|---|---|---|---|---|
| **The round; times the limit** | 7.9; 19 | 6.6; 16 | 1.5; 4 | 12.1; 29 |
| Its CPU-s with ingest; those divided by 20 cores | 114; 5.7 | 106; 5.3 | 22; 1.1 | 173; 8.7 |
| Requests finished: half, 90%, 99% | 4.1, 7.2, 7.8 | 4.0, 6.0, 6.3 | 0.5, 1.0, 1.4 | 6.0, 11.0, 11.9 |
| The tail, from 90% to the last | 0.7 | 0.6 | 0.5 | 1.2 |
| **Steps: half of the nodes, the last (median and p99 of a request)** | | | | |
| Wait for the limit on analyses | 0.8, 1.7 (0.01, 1.3) | 5.8, 6.1 (2.8, 6.1) | 0.5, 1.1 (0.14, 1.0) | 10.0, 11.8 (0.8, 10.0) |
| Pin | 0.9, 1.7 (0.02, 0.09) | 5.8, 6.1 (0.02, 0.18) | 0.5, 1.1 (0.01, 0.07) | 10.1, 11.8 (0.03, 0.21) |
| Screen | 1.6, 2.7 (0.13, 1.2) | 5.9, 6.1 (0.03, 1.2) | 0.7, 1.1 (0.03, 0.36) | 10.6, 11.8 (0.23, 2.7) |
| Coverage | 1.7, 2.7 (0.02, 0.10) | 5.9, 6.1 (0.01, 0.07) | 0.7, 1.2 (0.01, 0.04) | 10.6, 11.8 (0.03, 0.19) |
| Detect | 5.5, 5.6 (0.25, 4.5) | 6.0, 6.3 (0.08, 2.1) | 1.1, 1.3 (0.05, 0.49) | 11.0, 11.9 (0.17, 4.4) |
| Localize | 6.3, 7.0 (0.10, 1.5) | 6.1, 6.4 (0.03, 0.84) | 1.1, 1.3 (0.01, 0.20) | 11.1, 12.0 (0.07, 1.5) |
| Explain | 7.7, 7.9 (0.55, 5.7) | 6.2, 6.6 (0.18, 2.5) | 1.2, 1.5 (0.07, 0.40) | 11.3, 12.1 (0.40, 3.3) |
| Evidence | 7.8, 7.9 (0.00, 1.2) | 6.2, 6.6 (0.03, 0.64) | 1.2, 1.5 (0.01, 0.19) | 11.4, 12.1 (0.09, 1.8) |
| Bounds, without a cause | 5.7, 6.6 (0.01, 1.5) | 4.3, 4.9 (0.00, 0.19) | 0.6, 0.7 (0.00, 0.06) | 6.7, 10.7 (0.00, 0.32) |
| Store the report | 7.8, 7.9 (0.02, 0.09) | 6.2, 6.6 (0.01, 0.04) | 1.2, 1.5 (0.01, 0.03) | 11.4, 12.1 (0.02, 0.09) |
| **The nodes' cores until 90%, in %** | | | | |
| Computing | 66 | 72 | 71 | 66 |
| Sending and receiving | 3 | 4 | 5 | 3 |
| Files | 3 | 5 | 3 | 2 |
| Withheld by the host | 22 | 1 | 0 | 24 |
| Idle | 6 | 18 | 21 | 5 |
| Goroutines of a node that wait for a CPU slot, a peer, a shared result, the limit | 96, 106, 27, 1 | 35, 46, 5, 16 | 28, 33, 2, 14 | 55, 46, 5, 13 |
| **The last 20 requests** | | | | |
| Fleet-wide ones, which are a fifth of all | 15 | 19 | 16 | 13 |
| Their mean wait for the limit | 0.3 | 5.3 | 0.4 | 6.9 |
| Why they were last | More work: detect 3.2, explain 2.3 | They waited for others | Both | They waited for others |

The other rounds took 4.5 s (`own`), and 8.0 and 10.7 s (`cold`), while the host withheld 22 to 29%. No node failed, and the last 20 requests of each round were spread over four or five nodes.

## Beyond 200 at once

| 30 s of | Requests | Median, s | p99, s | Cores |
|---|---|---|---|---|
| 200 users, 10 s apart | 605 | 0.26 | 3.2 | 12.3 |
| 1,000 users | 3,027 | 0.68 | 9.0 | 15.5 |

None failed, senders stayed within a second, and the store had exactly the 474 million acknowledged live records. Backfill without requests reached about 1.5 to 3 times the live rate.

**A fifth of the answers were wrong.** Every logged fleet-wide one [lacks one of the twelve causes](bugs/investigation-benchmark-wrong-answers.md). In `first`, a minute after the onset, 61 were wrong, and some scoped ones were `no_anomaly`.

## What stands in the way

No speed work was done. In the order of the measurements:

1. **Requests share little.** A round takes 11 to 90 CPU-s beyond ingest, against 5.5 for one request that sees everything. In the profiles, rollups, rows and CBOR are most of it.
2. **Ingest takes 6.8 cores,** against a floor of 1.8 to 2.5 without replication.
3. **Rounds differ fivefold.** Before round 1 of `own`, the nodes used 55% of their cores without requests, and before round 2, 20%. Merges are the likely cause, which was not checked.
4. **The limit on analyses holds fleet-wide requests while a fifth of the cores are idle.** It is what keeps [overload](investigation-overload.md) from ending all answers. Removing that idle time would gain at most a fifth.
