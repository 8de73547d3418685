# Investigations under pod churn

## Problem

The stress check `pod-churn` has 40 services with 50,000 pods that each lived for 30 s, and 200 clients that ask without a pause.
`cardinality-services` starts 200 requests at once on 20,000 services. Both have three nodes. The target is a p99 of 0.15 of 0.4.0's, and the goal 0.07.

With the symptom index alone, a profile of `pod-churn` had 45% in coverage, 15% in the bounds of stops and 5% in span samples.

## Changes

| Change | Share of the CPU before, and after |
|---|---|
| A scoped request asks only for stalled traces. It had checked its window against every unaccounted origin of the tenant, to find up to 8 stalled callees. `addStop` no longer reads names that it drops. | `checkWindow`: 10.5%, and 4.6% at over three times the requests |
| Sort keys instead of origins, and look a host up once. | Classification: 27%, and 7%. A short profile has few epochs, so this is imprecise. |
| Cache the rates around a stop by the version of their cells, for all windows and epochs. Each owner gets only its own stops. | 15%, and under 3% |
| Cache the traces that discover calls. Requests kept reading their samples again. | 17% after the other changes |

The first three together took the p99 from 5.2 to 0.87 s, and all four to 0.21 to 0.33 s, on 8 shared cores. They were not timed singly.

## Results

Alternating runs of 0.4.0 and 38101356, which also has the symptom index; p99 in seconds. `pod-churn` ran for 15 s.

| Check | 0.4.0 | 38101356 | Ratio of the medians |
|---|---|---|---|
| `pod-churn`, 32 idle cores | 7.5 / 7.4 / 6.8 | 0.16 / 0.13 / 0.13 | 0.018 |
| Its slowest request | 8.4 / 7.7 / 7.6 | 0.79 / 0.71 / 0.73 | 0.095 |
| `cardinality-services`, 32 idle cores | 5.9 / 5.5 / 5.3 | 1.19 / 1.04 / 0.76 | **0.19, a miss** |
| `cardinality-services`, 8 shared cores | 14.6 / 20.2 / 12.9 | 1.9 / 4.7 / 2.1 | 0.145 |

`pod-churn` repeats 200 windows over unchanging data, which favours caches. The gain in `cardinality-services` is that of the index, which alone gave 1.9 s.
Its remaining cost has not been profiled. Its `admin compact` takes 18 s, against 6.5 s in 0.4.0, which is not diagnosed.

`bench/autoscaling -rate 0.5`, with 4,000 services behind two Collectors, gave `no_anomaly` in 65 of 65 investigations, in a median of 0.10 s.

## Not built

- **A deadline per origin.** Among 60,000 hosts, most services get a batch in each epoch, so few could be skipped. Activity times also shift with the
  fraction of a second between the two clocks, so a reused status would not be a function of the epoch. A new epoch cost about 105 CPU-ms in the
  whole cluster before these changes, and each fleet-wide request 0.9 more (`BenchmarkCoverageRound/gateways`). The first still grows with the origins.
- **Sparse instance cells.** The decoder already clears only the used cells, and decoding is now 4% of the profile.

## Two wrong statements

**A late sender alternated between `lagging` and `unaccounted`.** It counted as live only while its record times advanced within 2 s of its deliveries, which
rounding and latency exceed. An upload differs by being faster, so the test is now one-sided, with 30 s for the span of a batch. In its first 5 s a late
sender is still the same data as an upload.

**Lost records after a recovery's gap read `estimated`,** and an investigation said nothing. Calling the whole next hour `lost` would forbid `no_anomaly` just
when an operator checks the recovery. So `lost` extends only by the lead of a clock that coverage can see, and every other window that lost batches can reach
gets a gap. That gap permits `no_anomaly`. A clock that was corrected in the meantime, and lost nodes that run on, are covered only by it.
