# 200 investigations at once

## Problem

The target is a p99 of 250 ms on 16 cores under live ingest, which leaves about 2.5 CPU-seconds for a round of 200. The first
working version took 1.2 to 1.6 s.

All figures: `bench investigations`, five nodes on 16 cores, 15-minute windows, baselines in three tiers, every answer checked.
The machine was shared and its load average is given, because it changes latency more than some steps do. CPU is from profiles of
four warm rounds, per round. `docs/performance.md` has the figures from a quiet machine.

## Steps

| Change | Screening CPU-s | Its metric step | Warm p99, ms | Empty caches, cold, ms | Alone, ms | Load |
|---|---|---|---|---|---|---|
| Summaries cached per minute on each service's home node | 4.4 | 3.0 | 1,200 to 1,600 | 2,304, 2,400 | 286, 372 | 105 |
| Screenings shared: windows narrowed to 10 s, baselines to minutes | 1.4 | 0.7 + detection | 238 to 408 | 1,244, 783 | 268, 284 | 32 |
| Metric step shared per whole minutes; screenings within the query CPU limit | 0.64 | 0.33 | 336 to 616 | 1,776, 1,392 | 380, 260 | 59 |
| Linear-time summary decoding and merging; reused buffers; metric names classified once | 0.78 | 0.31 | 166 to 222 | 720, 568 | 139, 204 | 48 |

- **Sharing was the gain.** No two requests are equal, but 5,000 screenings a round are at most 1,200 different ones once the
  current window is on the summaries' 10 s grid, which it was anyway, and the baseline on whole minutes. That drops up to a minute
  at each end of a baseline of at least 9 minutes. The start of the current window is not rounded to minutes: a user puts it at
  the onset.
- The metric step depends on the traffic ratio, which differs in every request. Rounded to quarter octaves, it is 1 for nearly all.
- The last row shows no gain in screening CPU: its effect was below the noise. Decoding and merging fell from 0.27 to 0.10
  CPU-seconds a round, and building memtable summaries from 0.17 to 0.08.
- Numbering groups by binary search instead of a map, with preallocated series: the metric step went from 972 to 718 µs in
  `BenchmarkScreening`; spans and logs stayed at 450 to 460 µs.
- **Parts send their summaries as stored.** The first design decoded, cached, merged and encoded them on the node with the part,
  and the home node decoded them again. Removing that also removed a cache. It was not measured alone.
- **Scans of a few seconds are cached per block.** Blocks are sorted by host, so a 10 s slice decodes as much as the whole part.
  With 6-minute windows that was 0.85 CPU-seconds a round, and it no longer shows in warm profiles.
- **The call graph is probed in the newest minute.** It used the roundest time in the window, for sharing, which lay in a merged
  15-minute part. With empty caches the probe took 120 to 190 ms of 190 to 300; scan CPU of one investigation alone fell from
  0.48 to 0.15 s.

## Wrong guesses

- Raw scans were expected to dominate, and aggregates are cached per minute for that reason. They were a tenth. The statistics
  over summaries were the largest item, because there are 500 metric series for each service.
- Replacing the maps in `summary.Build` with open addressing did not help an investigation alone (0.74 to 0.81 CPU-seconds). The
  time moved to the first access of each table, so it appears to be page faults on fresh memory, not hashing. Summarizing
  memtables in chunks four times larger, which creates each group a quarter as often, gave 0.23 to 0.33.
- "Empty caches" first meant restarting the nodes. The first query then spent 6 CPU-seconds, with every replica's unflushed log
  still to decode, which measures a restart and not a cache.

## Short windows

Windows under 5 minutes read raw metric points and joined traces, within limits per service that suited the small fleets of the
accuracy suites. Nobody had run them 200 at once.

| 200 at once, 2-minute windows, 1/100 scale | p99 | CPU-s | Correct |
|---|---|---|---|
| Raw records per service | 67 s; leaders lost, acknowledgement p99 13 s | 477 | 179 |
| Summaries only from 12,000 records a second; raw reads bounded per node (load average 130) | 0.7 to 1.4 s | 3.6 to 4.8 | 200 |

The rule depends on the tenant's data, not on the node's load, because a result must be a function of the snapshot. Its cost:
a busy tenant's metrics are not compared in a window with fewer than two whole minutes, which the result states as a gap. The
accuracy suites are unchanged, but their fleets are below that rate, so they do not test it. Sharing raw scans on a 10 s grid was
estimated at 54 CPU-seconds and not built.

With 1-minute windows a round takes 5 to 8 CPU-seconds, but only 171 to 189 of 200 answers match the benchmark's ground truth.
Some of its windows end before the injected onset, so that a miss is no error; others name a cause that was not injected, from
latency changes of 7 to 80%. The two kinds were not counted separately, and the earlier version was not run with such windows.

## At 4,000 services: the target of 2 s is missed

24 nodes of 4 cores on separate machines, 200 requests at once, a fifth of them fleet-wide. These runs measured time only: the
windows were chosen for the data at hand, and the answers were not checked against the injected causes.

| Version | Ingest | Windows | Slowest request |
|---|---|---|---|
| Raw limits per service; every coordinator lists services and probes the graph | Full | 3 min, empty caches | Over 3 min |
| Limits divided by fleet size; one listing per cluster; summaries read by range | None | 10 min, cold, empty caches | Over 40 s |
| One request for all summaries of a cold part | None | 10 min, cold, empty caches; then warm | 10.1 s; 2.6 and 2.9 s |
| Screenings shared between epochs | Full, catching up | 10 min, cold, empty caches | 36.7 s |
| Cold summary cache enlarged | Full | 135 s, live, empty caches and warm | Over 40 s |
| No timeout on the shared listing; summary reads outside the CPU slots | Full | 135 s, live, one snapshot | 31.8 s |

In the last run one scoped request alone took 4 to 6 s, and a round of five with one fleet-wide request 17 to 30 s. Its disks were
nearly full, and ingest fell behind during the round.

- **Ranged reads of objects were a request storm.** Each of 24 home nodes wants a scattered subset of each part's services. One node
  had over 2,500 goroutines dialing.
- **Two safeguards made it worse.** A 4 s timeout on the shared service listing made all 24 coordinators compute it. Putting summary
  reads under the CPU limit, to protect ingest, let disk waits hold all three slots, with 36,000 waiters in the cluster.
- **The estimate was wrong about the bottleneck.** It predicted screening, 67 CPU-seconds a round, and without ingest screening was
  indeed 62% of 4.3 CPU-seconds per node. With ingest, a node was 41% idle with 10 MB in its send queues. A shard has about one host
  of each service, so the summaries of unflushed and unmerged data are per host and repeat 500 metric keys each. Every new epoch
  invalidates the last two minutes, and all of that is sent to the home nodes again. Each coordinator also fetches every shard's
  stream table. Separate virtual machines here spend about a core on tunnelling, so real hardware would do better.
- Summary responses are now compressed with S2: 3.8 MB of per-host summaries become 1.5 MB in 6 to 10 ms (zstd: 1.1 MB in 28 to
  30 ms). This was not measured on the cluster. The gain of sharing screenings between epochs was not isolated either.

What should close the gap, in order: send only the rows since the home node's previous epoch; leave out the metrics of the open
minute, which the screening never uses; let one node compute the coverage of an epoch for all.
