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

## At 4,000 services

This is an estimate, not a measurement. Forty fleet-wide requests have about 23 different window pairs and 9 different metric
steps, so screening costs 4,000 × (23 × 0.45 + 9 × 0.72) ms, or 67 CPU-seconds. That is the largest item. Rounding the end of the
current window to 30 s would halve its first term, and was rejected because it hides the newest data.
