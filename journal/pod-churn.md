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

`bench/autoscaling -rate 0.5`, with 4,000 services behind two Collectors, gave `no_anomaly` in 65 of 65 investigations, in a median of 0.10 s.

## The cost of each service in a fleet-wide request

In a profile of `cardinality-services`, the 200 requests took about 2.7 CPU-s, nearly all for the 40 fleet-wide ones. Coverage was under 0.1.

| Change in 0e642cd9 | CPU-s of a round before, and after (one profile each) |
|---|---|
| Owners clear `IsUneventful` in the encoded findings, instead of decoding and encoding them, and merge-join the two sorted lists of entries. | `dismissServices`: 0.93, and 0.15 |
| The stages visit only the services with signs or details (`localize/notable.go`). Dozens of loops each had a cache miss per service. | `detectSymptoms`: 0.57, and 0.16 |
| The map of services is copied only if some are removed. | `screenFleet` without `runScreen`: 0.18, and 0.08 |

Alternating runs:

| Measure | Before | 0e642cd9 | Ratio of the medians |
|---|---|---|---|
| p99 in seconds against 0.4.0, 32 idle cores | 5.65 / 5.63 / 6.35 | 0.16 / 0.23 / 0.16 | **0.028** |
| p99 in seconds against its parent, 8 shared cores | 0.44 / 0.46 / 0.45 | 0.27 / 0.31 / 0.27 | 0.60 |
| CPU-s of all nodes in that round, with background work | 3.3 / 3.5 / 3.5 | 2.0 / 2.2 / 2.0 | 0.57 |

So this commit explains only a factor of 1.7 of the step from 0.19 to 0.028. The rest came between 38101356 and its parent, and was not bisected.
The check sends one fleet-wide request before the round, so the index is warm. Under one snapshot, both commits gave identical results for 40 requests.

A fleet-wide request still takes about 15 CPU-ms to transfer and decode 20,000 findings, where copying their 2 MB would take under 1. The next step is
to share the decoded findings of healthy services between requests, with a copy in `EditFindings`.

**`admin compact` takes 17 s there, against 3.7 to 5.2 s in 0.4.0.** Goroutine dumps show about 8 s in the flush, the merges and the checkpoint, and 9 s in
the new upload of rollup files, until the 10 s timeout. That part sleeps: each object is read back before the next is written, and the simulated object store
delays visibility by up to 5 s. It is unchanged. Why the first part is slower too is not diagnosed.

**The fleet-wide result has one cause where 0.4.0 had two.** One service fails and an unrelated one slows down at the same time, and neither has client spans.
The slow one is now only an alternative to the other. This precedes 0e642cd9, and the check does not assert on it.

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
