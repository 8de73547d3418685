# Faults that were missed or merged

Each of these gave a false statement, and each was a flaw of a mechanism, not of a threshold.

## A slow dependency at the full load

In [run 8](faults-at-full-load.md#run-8), scoped requests said `no_anomaly` about `national-switch-53`, and fleet-wide ones missed it and a bad host.

**Reproduction.** The load generator simulated the whole fleet of that run (seed 91, 4,000 services, 12 incidents), and kept the spans of the 72 services
at or above a fault: 6.4 million, for a baseline, the onset and the minutes 37 to 41. The other services had a span every 10 s, so the thresholds and the
index were those of 4,000. There were no logs or metrics. Windows lasted 2 to 3 minutes. The index dismissed no faulty service.

| Flaw | Fix | Before | After |
|---|---|---|---|
| The only caller in scope made 40 calls. Only the failures of all callers were pooled, and weak outbound shifts were stated nowhere. | `detect.PooledCalls` also pools durations. A pooled shift that is no cause goes to `gaps`. | 1 of 20 scoped requests said `no_anomaly` | 0 of 20 |
| Every further cause competed with the hypothesis that it is a side effect of an earlier one, even in another call graph. | A clear incident has no such rival if traces show that no request reaches both. | 10 of 12 causes had at most 0.61, so a weaker one fell below 0.5 | Their own probability |
| Slowdowns that start together counted as contention for machines, among 4,000 services as among 12. | Unrelated ones count with the probability of sharing a machine. | Up to 5 log odds against a true cause | None |
| An instance without `cloud.region` or an environment counted as being in another. | An omitted location or environment is unknown. | 20 of 20 fleet-wide requests merged six faults into one of "the way into the region" | 0 of 20 |

The fourth flaw came from the reproduction's own filler services, but any fleet with mixed SDKs has such instances. The second and third brought both missed faults to a probability of 0.60,
and are the likely reason of the fleet-wide misses. The very requests of run 8 were not kept, so that is not proven. One exhausted CPU is still missed
in the reproduction, where no metric confirms its small delay.
The second was also `investigation_unrelated_faults_merge`.

With a single caller, 25 calls that are 2.6 times as slow give a cause in 8 of 15 windows, and a gap in the others. With a second caller outside the scope, at least 14 give a cause.
A pooled delay was at first provisional, as that of one caller is. Traces of so few calls cannot confirm it, so it gave neither a cause nor a gap in 7 of 15.

## An old fault of a quiet service

The screen had an evidence of 2,000, and the details nothing. Two flaws combined:

- Seven successes in a row, at a failure share of 50%, passed for a pause between two episodes. Among a hundred cells that happens in one case of seven. A pause now pays for the search of its position.
- The scan masks the first episode to find the relapse, but left the long cell that held the first minutes. The relapse then began in that cell, before the mask, and was discarded. That also lost real relapses.

Of 500 faults that are 2 to 22 hours old, 5 were missed and 68 misdated. Now none is missed, and at most 1% are misdated.

## A baseline inside a fault

The index compares a superset of the baseline. It searched that for an onset forward and backward in time, with two more screens, and missed healthy minutes in the middle.
Now the scan itself also compares each series with the best part of the superset, if that part differs from the rest. One screen replaces three.

A cell dilutes a healthy time, so no cell may be longer than the baseline. A baseline under 5 minutes gets a superset of 25 cells of a minute, and one under a minute no index.
Cells of a minute for every hour would have made one timeline, but five times the reads of cold rollups.
The search finds chance dips too: of 300 healthy services of the load generator, 24 were screened again for a baseline of 3 minutes. With a z-score of 4 for the dip, 7 are, against 1 without the search.

## One attribute value in a service and its callee

Faults of both for one value were always one cause. With different onsets, and traces that show each as its own origin, they are now two.
With the same onset, bad input explains both, so they stay one cause that names both services.

## A database behind a service without spans

`cluster_untraced_database` was right in 4 of 10 cases, and wrong with a probability of 0.97 to 0.99. The log said "call to catalog-db failed", but a name counted only if it was a service or
a domain, and in a third of the problems. A second pass now accepts IP addresses and names with a hyphen, at any share. Such a name wins only if its own log has a lasting problem.
That gave 10 of 10, and the opposite family stayed at 10 of 10.

## False causes in large healthy fleets

Seeds 1 to 40 of `large` had a cause in 10 of 80 cases. Most were within 4 nats of the threshold. The number of services above an evidence halves every 1.5 to 2 nats, where
a calibrated e-value halves in 0.7: the simulated latency drifts by up to three times the prior, which 10 minutes of history do not show.

| Option | Result |
|---|---|
| Fit that tail in each request, from the weaker symptoms | Not built. Half of the false causes had at most four weaker symptoms to fit. |
| Raise the threshold of all symptoms by 7 | By the evidence of the true faults, it loses 10 to 16% of them, and the weak incidents beside a clear one. |
| A tail of 2 nats beyond 64 services, only for levels that drift, and only if no incident stands out | Chosen. The candidate is then named in an `inconclusive` result. |

On the fresh seeds 41 to 80, the first version took 11 of 80 to 8. The price was 2 of 30 true faults among 1,200 services, which became `inconclusive`. Three of those 8 had escaped as faults of
single hosts in metrics or logs, so only the attributes of spans now count as corroboration. Spans that are five times as slow are no drift either: a baseline of 2 minutes
bounds their evidence below the threshold. On the unseen seeds 1001 to 1040, 12 of 80 became 6, and the `inconclusive` ones 37 instead of 31. **The target of 2% is missed.**
The rest are unstated changes of sampling, and nearly idle services whose baseline has only health checks.

## Found, and not fixed

- A gauge such as `requests_per_second` without a unit is no health metric, so no loss shows in it: 6 of 6 such cases said `no_anomaly`. The class selects what the rollups store,
  so a new word needs a cluster version, and a rebuild of old cells.
- A later run at the full load, with these fixes, had 30 wrong answers of 1,800 in the 5 minutes after the onset, and 13 of 1,000 later. The logged ones all miss a bad host, and none the dependency.
  In the 13 kept reports, the window had 67 to 95 s of the fault, or lasted for a minute. From reading the code, the evidence of one host is then bounded by that over a burst: about 6 nats, less the search.
- `release_drops_calls` is right in 2 of 16 fresh cases. It is right in 4 of 8 others. The callee's silence is found, but it is not joined with the caller's release.

## Effect on the suites

On the seeds from 1001, 69f4768e and b2c435e8 have the same totals on the held-out suites. Of 968 paired cases of `families`, `triggers` and `null`, one right answer was lost, and none gained.
The weights were not fitted again.

## A loss after a long silence

`investigation_documented_symptom_missed` failed for some minutes of each hour: a loss of 85% gave `no_anomaly` at 27 of 63 times of day. Once the timeline reached the records before a day of
silence, the zeros counted as baseline and as noise. `scanLoss` now scans again without any ended silence of an hour or more, which gives 0 of 63.

This is one more rule, with a threshold set by hand and only a unit test. No other option was tried. It still needs a generated family with its harmless opposite, such as a daily batch job, and
a model of inactive periods in place of the second scan.
