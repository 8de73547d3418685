# One round trip for a request

**The rollups answer a projection's span evidence, healthy scopes of many services are projections, and the other reads of a request start together.**
In virtual time, the first request for a baseline takes one round trip beside its commits, and 62 to 72 ms with one node 500 ms away.

## Problem

[At the full load](where-the-time-goes.md), the step *project* had a median of 1.1 to 1.2 s in `first` and `cold`. Healthy scopes were the tail of warm rounds, and in a deep
call graph their searches took most of 125 s in CPU slots. To find the parts, three local nodes logged each query and call, with 140 or 300 services and twelve incidents.

| Part of a round | Finding |
|---|---|
| Evidence | `first` ran about 650 scans for baselines. Two thirds counted spans by operation and peer, which the rollups store. A recent slice is on every node. |
| Totals | One minute of one service at the real density costs 0.2 ms. That is about 3 CPU-s for the 4 minutes of `first` in 4,000 services, and grew with the baseline's length. |
| Weak symptoms | One healthy scope in seven sampled spans on all nodes. Of 28 samples that located one, 4 were followed by a second that attributed it. |
| The report | Ranking the impacts searched the call graph three times for each link: a tenth of a round. |

**My first guess was that the totals took half of `first`.** Their measurement refuted it.

## Changes

| Change | Gain by itself |
|---|---|
| The query fields `operation`, `peer` and `duration_us` are the keys and the sum of the rollups' operations. A query of one service uses the rollups at any size. | Evidence without a separator reads no rows, in any window. |
| A scope of over 16 services without a sign in the record is a projection, with its own bounds and the detectors on 8 services. | A scope of 65 services ran the detectors on at most 8. |
| Faint symptoms are not sampled in a tenant of over 256 services. | About half as many samples, from the distributions below |
| The details of a covered window start beside its coverage, and the newest cells beside the screen. | The median healthy scope with its own windows takes one round trip instead of two. |
| The totals have at most four cells of a baseline, and skip the services that the record has judged. | Not timed. It bounds long baselines and wide faults. |
| An investigation reads another copy of a file after 100 ms instead of 1 s, and reads prefer a node with a short wakeup delay. | Not timed on real machines |

A projection's evidence of failures now counts the failed spans, and no longer lists their status codes. The example span has one.

## Which weak symptoms are sampled

**I first dismissed every symptom within the chance of one service.** On 154 paired cases of `bench/accuracy` that lost nothing, even when applied to all searches. A unit test then failed:
the suite redraws a fault with under 25 affected requests, which hid the loss. A simulation of one failing merchant among 30 to 120, at 5 to 60 requests a second for 60 to 280 s, showed it.

| Rule for dismissal | Lost of the 25 faults in 90 that only a sample finds | Dismissed of the noise in a local benchmark |
|---|---|---|
| Evidence below 5.3 | 24 or 25 | 98% |
| Evidence below 3 | 13 | 85% |
| z below 2.8, and evidence over a burst below 10 (chosen) | 0 or 1 | About 75% of failures and 20% of latencies |

The thresholds were read from those same cases. So a few requests in each round still sample spans on every node, and they can decide its p99.

## Measurements

On one idle machine of 32 cores, ce2f2be7 (0.6.0) and 7fadb2e8 ran three times each, alternately. **The difference includes all changes between them, not only these.**

```
bench investigations --nodes 5 --seed 5902 --scale 0.01 --services 640 --window 3m --warmup 15s \
  --baseline-ages 1h --cases first,own,default,cold --repeats 2 --round-interval 2s
```

| Case | CPU-s beyond ingest, before | After | Ratio | p99 in ms, before | After |
|---|---|---|---|---|---|
| `first` | 24.5 to 30.0 | 3.9 to 5.0 | 0.15 | 1,781 to 2,262 | 326 to 342 |
| `own` | 14.9 to 22.2 | 1.9 to 2.9 | 0.13 | 1,131 to 1,638 | 159 to 210 |
| `default` | 7.5 to 19.2 | 1.3 to 2.4 | 0.17 | 680 to 1,637 | 95 to 223 |
| `cold` | 30.3 to 68.2 | 2.9 to 6.0 | 0.095 | 2,314 to 3,135 | 227 to 460 |

**Only `cold` meets the target ratio of 0.1.** Both builds mostly miss one small incident in fleet-wide requests, about 40 wrong answers in a round.
With 4,000 sparse services, one unpaired run on a busy machine took about 17 CPU-s in `first`, 5 to 12 in `own` and 4 in `default`.

On 24 nodes, 0486c840 had a p99 of 2.5 s in `first`, 1.0 to 1.2 s in `own`, 0.7 to 0.8 s in `default` and 1.5 to 1.6 s in `cold`.
Most of that tail was scoped searches for faults that the record lacked. These costs remained in projections:

| Cost | Measured | Untested idea |
|---|---|---|
| Totals of a fleet-wide request | 1.1 to 1.3 s in `cold`, on every owner | Sort the series of a vector without `SortStableFunc`, a tenth of the reads of rollups. |
| Searches of suspects | 21 in about 2,800 requests, about 1.1 s each. None gave another cause. | Treat a caller of an episode's member with a smaller rise of the same kind as explained. |
| Evidence with a separator, metrics and examples | 0.4 to 1.4 s in `first` and `cold`, on all nodes | Delay the hedge of a scan that no cache or index answers. |
| Rebuilding the coverage | 0.26 to 0.9 s in `cold`, which empties the caches of its views. The baseline's age is irrelevant. | None |
| The screen of a small healthy scope | A median of 100 to 260 ms. CPU profiles do not show what it waits for. | Time the wait for a CPU slot on the owner. |

## After the run on 24 nodes

These changes followed from the profiles of eight nodes in `cold`. **This entry has no full-size measurement of any of them.**

| Problem | Change | Gain by itself |
|---|---|---|
| `slotTable.find` took 1.9 of the 7.3 CPU-s that read rollups. A set filled from its last way and was probed from its first, so a hit loaded all of its other entries. | The hash selects the first way. | `BenchmarkParseCacheHit` on a busy machine: 456 to 591 ns in three runs before, 253 ns in one after |
| About a quarter of the calls between nodes were hedged. Without cached results, every call exceeds the usual latency. A round of `cold` computed about 10 cells of totals for each service, where I estimate 7 or 8 distinct ones. | A fan-out to six or more nodes is late only after twice the time of its first third, or after 1 s. | Not measured: computation takes no virtual time. With a slow node among six, the medians stayed 50 ms. The maxima were 0.10 to 1.48 s in six rounds, and 0.11 to 0.40 s in three without the change. |
| Over two minutes after a wide fault, requests spent 10 to 13 s in searches of suspects. The current cells of the totals end 30 to 90 s before the tick, so they still had the fault. Its ended symptoms also overlapped the requests' windows. | The cells follow an ended wide episode. An ended symptom within it is no suspect in a member or in a caller of one. | 4 searches for a request became 0 in a test. The run's record was not kept, so this mechanism is inferred from the code. |

For up to about four minutes after a wide episode, the totals compare less than three minutes, and at least 30 s. They can then miss a weak regression of a sparse service.

The evidence is unchanged. All queries took 2% of the nodes' CPU time in those profiles, so it probably waits for files and for the slowest node.

## Not built, or removed

| Option | Why not |
|---|---|
| Evidence rows in the record | About 1,300 results would double each record on every node. Only emptied caches would gain, and late rows still need the owner's check. |
| The fleet's totals as one object for each minute | About 5 MB, which late rows invalidate |
| A first pass over one baseline cell and one current cell | By estimate, a quarter of the services would pass, and the benchmark's baselines share few cells: no gain. |
| Reading the attributing sample beside the locating one | Built, and removed: 3 of 28 were used. |
| The record's coverage for a scope | A quarter of the benchmark's windows end after it, so the p99 would still wait for the evaluators. |
