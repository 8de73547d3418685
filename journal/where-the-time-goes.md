# Where the time of the main job goes

**At the full load, warm rounds of 200 investigations have a p99 of 0.22 to 0.33 s, about twice the limit. The first round takes 1.5 s, and 54 of its answers are wrong, so the main job still misses its 1 s.**
Those machines were quiet. An hour earlier, with six times the withheld CPU time and an older build, warm rounds took 0.7 to 1.2 s. **How much of that difference is the machines is unknown.**
A slow request is now one that the record cannot answer: it searches a fault that the record lacks, or is the first to read a baseline.

## Method

[Run 6](full-size-runs.md#run-6), of 4d9f2c44 with seed 701: 24 nodes of 4 vCPUs and 16 GiB in three zones, 96 shards, seven generators and eight simulators of the object store. It ran once, and the hosts withheld 1 to 2%
of the CPU time. Twelve incidents began about 65 s before the first round. [Run 5](full-size-runs.md#run-5) had 9% withheld, and [0.6.0's run](full-size-runs.md#run-3) 8%, on other machines and seeds.

    bench load W --duration 20m --partition I/7 --max-backlog-bytes 10737418240
    bench investigations W --external-load --warmup 0s --cases first,own,default,cold,mixed,symptoms
    W: --url URLS --scale 1 --seed 701 --baseline-ages 1h --start T --baseline-origin T+1h --window 3m --long-windows 3m

The benchmark prints the figures below from each answer's `Server-Timing` and the nodes' metrics. No answer of these rounds needed its [exemption for sparse faults](small-segments.md).

**The limit is an estimate of 0.15 s:** two commits of 30 ms, four round trips of 5 ms, and 5 ms of CPU time for each request on the 15 to 20 cores beside ingest. It assumes that each incident was analyzed before.

## The rounds

| 200 requests | p99 of each round, s | Wrong | Run 5 | 0.6.0 | Required; goal |
|---|---|---|---|---|---|
| `first` | **1.5** | **54** | 2.5 | 16 | 1; 0.3 |
| `own` | 0.95, 0.33, 0.22 | **50**, 0, 0 | 1.0 to 1.2 | Over 12 | 1; 0.3 |
| `default` | 0.29, 0.25, 0.31 | 0 | 0.7 to 0.8 | 5.7 to 9.6 | 1; 0.3 |
| `cold`, with the baseline on disks | **1.8**, 0.97, 0.45 | 1, 0, 0 | 1.5 to 1.6 | Not run | 1.5; 0.8 |
| `cold`, with it older than the warm tier | **1.6**, 1.2, **1.9** | 0 | 1.3 to 2.0 | Not run | 1.5; 0.8 |
| `mixed`, without a wide fault | 1.3, 0.64, 0.73 | 0 | 0.9 to 1.2 | Not run | |
| `symptoms` | **3.4**, 2.0, 2.5 | 0 | 4.1 to 6.4 | Not run | 3; 1 |
| 2,000 users, two periods of 20 s | 0.21, 0.17 | 2 of 7,952 | 0.4 to 0.6 | Not run | 1; 0.3 |
| 6,000 users, one period | 0.81 | 3 of 12,085 | Not run | Not run | |

**`first` and the first round of `own` have no p99 to a correct answer.** For about 70 s the record lacked two canary releases, so all 40 fleet-wide answers missed them, as did some scoped ones.
[Wide faults](full-size-runs.md#run-6) are answered rightly, but miss their targets in the first minute. More than 6,000 users were not tried.

## The steps

Times are seconds from the start of the round. A node has finished a step when its last request has. Projections have the steps *suspects* and *evidence*, and searches those from *screen* to *explain*.

| | `first` | `own`, round 1 | `default`, round 2 | `cold`, round 1 |
|---|---|---|---|---|
| **The round; times the limit** | 1.56; 10 | 1.06; 7 | 0.32; 2 | 1.85; 12 |
| Requests finished: half, 90%, 99% | 0.34, 1.00, 1.53 | 0.19, 0.31, 0.95 | 0.11, 0.18, 0.25 | 0.49, 1.16, 1.85 |
| The tail, from 90% to the last | 0.56 | 0.75 | 0.14 | 0.69 |
| Projections, % | 53 | 54 | 62 | 70 |
| Seconds in CPU slots | 15 | 5.6 | 0.9 | 15 |
| **Nodes finished: half, 90%, last (median and p99 of a request)** | | | | |
| Suspects, with the fleet's totals | 0.54, 1.00, 1.03 (0.07, 0.79) | 0.18, 0.30, 0.44 (0.05, 0.17) | 0.02, 0.03, 0.03 (0.00, 0.00) | 1.14, 1.83, 1.85 (0.12, 1.35) |
| Evidence | 0.64, 0.98, 1.02 (0.27, 0.93) | 0.24, 0.35, 0.50 (0.05, 0.23) | 0.05, 0.08, 0.09 (0.02, 0.08) | 0.63, 0.87, 1.06 (0.20, 0.80) |
| Screen | 0.17, 0.27, 0.41 (0.11, 0.41) | 0.14, 0.20, 0.50 (0.07, 0.26) | 0.11, 0.13, 0.15 (0.06, 0.14) | 0.16, 0.20, 1.47 (0.13, 1.46) |
| Coverage of a search | 0.20, 0.28, 0.44 (0.01, 0.14) | 0.14, 0.24, 0.54 (0.00, 0.11) | 0.11, 0.14, 0.15 (0.00, 0.03) | 0.47, 0.51, 1.47 (0.22, 0.36) |
| Localize | 0.28, 0.64, 0.84 (0.00, 0.55) | 0.17, 0.46, 0.74 (0.00, 0.30) | 0.15, 0.23, 0.23 (0.00, 0.14) | 0.47, 0.71, 1.47 (0.00, 0.29) |
| Explain | 0.28, 1.39, 1.44 (0.00, 1.01) | 0.17, 0.80, 0.93 (0.00, 0.56) | 0.15, 0.23, 0.30 (0.00, 0.07) | 0.47, 0.71, 1.76 (0.00, 0.97) |
| Store the report | 1.00, 1.53, 1.55 (0.03, 0.09) | 0.30, 0.93, 1.05 (0.02, 0.09) | 0.16, 0.23, 0.32 (0.01, 0.05) | 1.16, 1.84, 1.85 (0.01, 0.07) |
| **The nodes' cores, % (before the round)** | | | | |
| Computing | 41 (26) | 43 (34) | 38 (24) | 37 (33) |
| System calls, for sockets and files | 8 (8) | 10 (8) | 9 (7) | 9 (9) |
| Outside the process, mostly the virtual network | 21 (15) | 23 (16) | 22 (15) | 20 (17) |
| Waiting for disks | 1 | 1 | 0 | 2 |
| Withheld by the host | 4 | 3 | 2 | 3 |
| Idle | 25 (49) | 20 (40) | 28 (52) | 28 (38) |
| **The last 20 requests** | | | | |
| Searches among them | 5 | 9 | 18 | 2 |
| The most that ran on one node | 3 | 3 | 6 | 3 |
| Why they were last | More work: searches of the missing canaries, and evidence of a new baseline | The same | Healthy scopes that sampled spans | Totals and searches of suspects; one node waited for its disk |

## What stands in the way

1. **The record finds a weak fault later than a scoped search does.** The five slowest requests of `first` and of `own` were searches of the two missing canaries. Requests' hints add such a fault, but only after the first burst.
2. **The first request for a baseline** asks every owner for totals, and scans rows for separators, metrics and examples: 0.8 to 1.4 s at the p99.
3. **A suspect is searched by each request that has it.** That takes 1.3 s in `cold`, and 3 to 4 s early in a wide fault.
4. **Small healthy scopes are searches,** whose screen has a median of 60 ms. That is most of a warm round. The profiles do not show what it waits for.
5. **Named metrics and log bodies scan their window on all nodes.** Shards by service would make those rows local.
6. **A young or wide fault is explained anew in each tick.** A tick takes 0.2 to 0.7 s and 0.3 to 1.3 cores while faults are settled, 1 to 2.4 s in their first 80 s, and 2 to 4.5 s on up to 5 cores in the fault of DNS.
7. **Ingest and ticks keep 50 of the 96 cores busy.** Its [profile is flat](ingest-cpu-0.7.0.md).
