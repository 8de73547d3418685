# The round trips of an investigation, and the nodes that they wait for

## Problem

At the full load, a round of 200 investigations with their own windows took 5 to 9 s ([run 8](faults-at-full-load.md#run-8)). The guess was that evidence
scans too many rows. The profiles and metrics of that run show something else:

- **No function dominates.** Of 24 CPU-s in a profile, detection and rollups took 9, query tasks 6.5 and CBOR 3.5. Rows were under half of the tasks' time.
- **Most nodes had an idle core.** The load of ingest ranged from 0.05 to 0.56 between nodes, and one had lost 1.4 vCPUs to its host. It held investigation
  slots throughout the round. A step that asks all nodes and computes nothing, the coverage, took 0.15 s on average.
- **An investigation makes many such steps in a row.** With 100 ms added to each call of an owner and each dispatch of a query, the slowest of 20 took 5.6 s. So its chain has 56.

A round therefore takes about the length of the chain times the delay of the busiest node.

## Method

Two clusters of five nodes with 3 GiB were kept, and answered the same 400 requests under one snapshot after each change. `cmp` compared the bodies.

    B="bench investigations --config CONFIG --keep"
    $B --seed 91 --scale 0.04 --services 160 --incidents 5 --window 5m --baseline-ages 1h  # Dense: the rates per service of the full load
    $B --seed 7 --services 4000 --gateways 4 --window 10m --baseline-ages 504h             # Sparse

The dense runs omitted the probe for outcomes, as a large tenant does. The load average was 60 to 90, and equal rounds differed by half in CPU time. So the counts are the measure.

## What each step gained

| Step | Own gain | Results |
|---|---|---|
| Independent reads overlap: the two windows of a breakdown, the searches for a lost cache and for larger requests, changes and exact onsets, the contrast and its mechanism. The messages of the first incident are fetched ahead. | Dense: a chain of 35 instead of 56; 252 reads of flows instead of 442 | Identical |
| Owners reduce the rows of discovered metrics, onsets and rare logs, and cache the reduction. | Dense: coordinators receive 24 MB of rows a round instead of 66 | Identical |
| Request counts come from the rollups, through the new field `outcome`. | Sparse: all 213 counts of a round need no dispatch; 363 other aggregates of spans still do | The window of a count has whole 10 s cells. |
| Few records are read without first finding the time of the last. | Sparse: 2,232 dispatches a round instead of 2,698 | Identical |
| Change records are parsed without `map[string]any`, and names are matched without allocations. | `BenchmarkListChanges/8000`: 432 / 317 / 313 ms instead of 478 / 409 / 448 | Identical |
| A node whose load exceeds 0.3 and the median by 0.1 leaves reads of parts, and new investigations, to others. | Only separate machines can show it. See below. | Identical |

**Roofline.** A cause needs 11 round trips: pin (2), screen, details, sample (2), contrast (2), evidence and result (2). The other 24 verify symptoms, date them, and rule out load, releases and shared faults.

## Not built

- **The recent spans of an incident on its owner,** so that all samples and evidence are local. About 70 degraded services would move an estimated 500 MB a round instead of 120, and the network takes a core per 100 MB/s.
- **All evidence from rollups.** They have neither exact sums of durations, nor attributes, nor example records. Those queries have rounded windows, so requests already share them.
- **One explanation for each incident.** Sparse services still have about 700 distinct samples a round, because a sample takes all of its request's windows. Fixed windows would change which weak faults are found.
- **Owners that return only exceptions.** The screens are 28 MB and 0.3 CPU-s of decoding a round, or 1%.
- **The index on standbys.** An owner that yields a partition for its load leaves the entries behind. That can be a third of the 22,680 entries that one first round computed.

## Question for separate machines

At the full load on 24 four-core nodes, what are the p99 of `first`, `own` and `cold`, the right answers, the ingest cores and the counts, for this build and for 0.4.0 **on the same machines**?
Earlier runs of the two had processors that differed by half. Does moving work off busy nodes help? One machine cannot tell, because its nodes share their processors.
And does the cluster survive a zone that is cut off for 3 minutes, now that the relief of saturated leaders is bounded?

## The answer

[Scaling](../docs/scaling.md) has the tables. The run took 81 core-hours. No node had AVX-512. Main of 21:28 ran first, for 16 minutes, and then 0.4.0 for 11, each with its own `bench`.

    W="--url URLS --scale 1 --seed 91 --baseline-ages 1h --start T --baseline-origin T+1h --window 3m"
    bench load $W --duration 16m --partition I/6
    I="bench investigations $W --external-load --warmup 0s"
    $I --cases first,own --round-interval 3s; $I --cases cold --round-interval 2s; $I --cases first   # twice, 28 s apart

- **A third of the CPU time on one machine gave no lower latency on 24.** `bench_run` against 445fe1f5 has ratios of 0.33 for `own` and 0.51 for `first`, for all of 0.5.0 and not for these steps alone.
  At the full load, the p99 of `own` is about equal, `cold` and all medians are worse, and a quarter as many answers are wrong.
- **Ingest takes 38 cores instead of 33**, and consensus sends twice the bytes. During rounds, the processes got 40 to 47 cores, against 48 to 55 in 0.4.0. The likely cause is
  the network's CPU time for five voters. No run with `shard_voters: 3` has checked that, and it is the next experiment.
- **Where the time goes,** summed over four rounds: explain 561 s, detect 268, evidence 144, screen 130, localize 113, coverage 69. A cold round computes about 50,000 index entries again.
- **Moving work off busy nodes helps the tail.** A temporary switch, which is not in the repository, alternated it in six rounds of `first`: p99 7.0 / 9.9 / 11.1 s without it, and 6.1 / 5.6 / 6.3 s with it.
  Each pair had the same order. Those rounds had 13 wrong and 7 lagging answers of 1,200, and one saturated node put senders 24 s behind. New investigations were rarely forwarded.
- **The cut zone.** 3,206 of 4,214 requests failed (the logged ones with 429), 380 were lagging, and 627 correct. Ingest ran at 4.0 to 5.1 million records a second. Senders were 140 s behind when the zone returned, and then up to 185 s.
  The load ended 30 s after the return, so the recovery under load is unmeasured. Nodes led 2 to 9 shards, so the relief did not cascade. Counts were exact for both tenants.
- **Undiagnosed:** after the cut, one answer said that `ledger-59` exhausts its CPU, which was not injected. Its report was not kept.

Not run: users without a fault, the count of error logs, a restart, a destroyed zone and slow nodes.

## On one machine

0.5.0 beside 0.4.0, by the method of [Performance](../docs/performance.md#investigations). With 480 busier services, 0.5.0 took 1.7 times the CPU time of 0.4.0.

| 200 requests | p99, s | 0.4.0 | CPU-s | 0.4.0 |
|---|---|---|---|---|
| `first` | 2.5 / 2.0 / 2.2 | 4.2 / 4.3 / 4.0 | **39 / 31 / 33** | 66 / 67 / 63 |
| `own` | 1.9 / 1.1 / 1.2 | 3.5 / 3.9 / 3.7 | **29 / 16 / 19** | 55 / 62 / 60 |
| `cold` | 2.5 / 1.9 / 2.2 | 3.3 / 4.4 / 3.9 | 39 / 30 / 34 | 50 / 69 / 62 |

The target is 0.12 of 0.4.0's CPU time. In each round, 41 to 47 answers were wrong (0.4.0: 40 to 49), and 5 to 19 waited for coverage (23 to 99).
