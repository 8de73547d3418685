# Where the time of the main job goes

**At the full load, 200 investigations have a p99 of 1.0 to 1.4 s with their own windows. 0.6.0 took over 12 s on the same machines.** That is 7 to 9 times the limit, and misses the required 1 s.
A warm round is now decided by its tail, which is the slowest machine. A first or cold round waits for scans of a new baseline. Neither lacks CPU time: a fifth of the cores is idle.

## Method

[Run 3](full-size-runs.md#run-3), of 99f8e261 with seed 401: 24 nodes of 4 vCPUs and 16 GiB in three zones, 96 shards, seven generators and eight simulators of the object store.
0.6.0 ran just before it, with the same machines, seed and load. Each build ran once. The hosts withheld 8 to 11% of the CPU time, and 50 to 67% from one node. Twelve incidents began about 65 s before the first round.

    bench load W --duration 19m30s --partition I/7 --max-backlog-bytes 10737418240
    bench investigations W --external-load --warmup 0s --cases first,own,default,cold,mixed
    W: --url URLS --scale 1 --seed 401 --baseline-ages 1h --start T --baseline-origin T+1h --window 3m --long-windows 3m

The benchmark prints the figures below from each answer's `Server-Timing` and the nodes' metrics.

**The limit is an estimate of 0.15 s:** two commits of 30 ms, four round trips of 5 ms, and 5 ms of CPU time for each request on the 15 to 20 cores beside ingest. It assumes that each incident was analyzed before.

## The rounds

| 200 requests | p99 of each round, s | Wrong | 0.6.0 | Wrong | Required; goal |
|---|---|---|---|---|---|
| `first` | 2.6 | **82** | 16.2 | 60 | 1; 0.3 |
| `own` | 1.0, 1.2, 1.4 | 3, 0, 0 | Over 12.9 with 6 refusals, 12.4 | 31, 15 | 1; 0.3 |
| `default` | 1.3, 0.94, 0.33 | 0 | 9.6, 5.7 | 0 | 1; 0.3 |
| `cold`, with hot and warm baselines | 2.4, 2.1, 2.0 | 0 | Not run | | 1.5; 0.8 |
| `mixed`, without a wide fault | 2.6, 1.3, 1.9 | 0 | Not run | | |
| `symptoms` | 6.4, 4.2 | 0, 1 | Not run | | 3; 1 |
| 2,000 users, two periods of 20 s | 1.2, 1.2 | 0 of 8,003 | Not run | | 1; 0.3 |

**`first` and the first round of `own` have no p99 to a correct answer, in either build.** `first` has windows with about 30 s of the incidents. Both builds then join four faulty dependencies, which
began in the same second, into one fault of the network. Projections repeated that mistake, and the next round, 5 s later, did not have it. Wide faults and baselines in object storage have not run at this size.

## The steps

Times are seconds from the start of the round. A node has finished a step when its last request has. Projections have the step *project*, and searches those from *screen* to *explain*.

| | `first` | `own`, round 3 | `default`, round 2 | `cold`, round 2 |
|---|---|---|---|---|
| **The round; times the limit** | 2.6; 17 | 1.4; 10 | 0.97; 6 | 2.2; 14 |
| Requests finished: half, 90%, 99% | 1.06, 1.62, 2.58 | 0.19, 0.37, 1.39 | 0.17, 0.32, 0.94 | 1.12, 1.56, 2.14 |
| The tail, from 90% to the last | 1.0 | 1.07 | 0.65 | 0.61 |
| Projections, % | 58 | 60 | 68 | 62 |
| Seconds in CPU slots | 22 | 5.0 | 2.5 | 18 |
| **Nodes finished: half, 90%, last (median and p99 of a request)** | | | | |
| Project | 1.57, 1.59, 2.13 (1.21, 1.58) | 0.19, 1.18, 1.36 (0.13, 1.18) | 0.15, 0.24, 0.75 (0.09, 0.24) | 1.50, 1.92, 2.13 (1.12, 2.11) |
| Screen | 0.18, 0.49, 1.47 (0.13, 0.68) | 0.10, 0.53, 1.11 (0.06, 0.87) | 0.17, 0.31, 0.73 (0.11, 0.72) | 0.38, 0.48, 1.44 (0.16, 0.47) |
| Coverage | 0.24, 0.53, 1.47 (0.02, 0.29) | 0.16, 0.53, 1.17 (0.02, 0.17) | 0.20, 0.31, 0.79 (0.01, 0.15) | 1.00, 1.38, 1.46 (0.55, 1.32) |
| Detect | 0.48, 1.35, 1.47 (0.09, 1.15) | 0.19, 0.53, 1.30 (0.02, 0.68) | 0.26, 0.44, 0.93 (0.03, 0.32) | 1.07, 1.41, 1.49 (0.03, 0.44) |
| Localize | 1.09, 1.46, 1.57 (0.00, 1.28) | 0.21, 0.58, 1.30 (0.00, 0.55) | 0.28, 0.53, 0.93 (0.00, 0.34) | 1.09, 1.46, 1.56 (0.00, 0.60) |
| Explain | 1.09, 2.19, 2.35 (0.03, 1.23) | 0.21, 1.09, 1.31 (0.00, 0.87) | 0.28, 0.64, 0.93 (0.00, 0.34) | 1.09, 1.49, 1.63 (0.00, 0.12) |
| The rest of the pin's commit | 1.58, 2.52, 2.57 (0.00, 0.31) | 0.30, 1.18, 1.36 (0.00, 0.16) | 0.28, 0.64, 0.93 (0.00, 0.03) | 1.51, 1.92, 2.13 (0.00, 1.27) |
| Store the report | 1.60, 2.56, 2.61 (0.03, 0.22) | 0.31, 1.21, 1.39 (0.02, 0.11) | 0.28, 0.65, 0.96 (0.03, 0.41) | 1.53, 1.96, 2.15 (0.02, 0.12) |
| **The nodes' cores, % (before the round)** | | | | |
| Computing | 42 (33) | 37 (28) | 43 (32) | 44 (37) |
| System calls, for sockets and files | 9 (8) | 9 (7) | 9 (8) | 9 (9) |
| Outside the process, mostly the virtual network | 19 (15) | 17 (13) | 17 (15) | 19 (18) |
| Waiting for disks | 1 | 1 | 1 | 1 |
| Withheld by the host | 9 | 9 | 9 | 7 |
| Idle | 19 (33) | 26 (41) | 21 (36) | 20 (26) |
| **The last 20 requests** | | | | |
| Searches among them | 8 | 13 | 14 | 2 |
| Those that entered at the slowest node | Under 3 | 8 | 8 | 4 |
| Why they were last | More work: new baselines, and faults that the record lacked | A slower machine | A slower machine | They waited for scans |

The last five of `own`, and of `default`, all entered at the node from which the host withheld two thirds. It gets a 24th of the requests, which is more than 1%.

## What stands in the way

1. **The node at which a request enters does its work, however slow it is.** Reads avoid a slow node, and requests do not. 90% of the nodes had finished these two warm rounds after 1.2 and 0.66 s.
   Forwarding by a node that is behind or degraded has not been tried with the new load signal.
2. **The first request for a baseline scans its rows, and asks every owner for totals.** That is the 1.1 to 1.2 s of *project* in `first` and `cold`.
3. **Healthy scopes are searches**, of two round trips. About 15% of them also sample spans for a symptom at the level of the noise, and wait for the slowest leader.
4. **A tick starts anew each time.** It takes 1.3 to 1.8 s on a healthy fleet, and 2.6 to 5.7 s with twelve incidents, on 1 to 3 cores. Without a zone it takes 12 to 20 s, and requests fall back to searches.
5. **Named symptoms are searches,** and metrics and log bodies are scanned on all nodes.
6. **Ingest keeps 53 of the 96 cores busy.** Its [profile is flat](ingest-cpu-0.7.0.md). The virtual network takes about 15 of them, and a round trip takes tens of milliseconds.
