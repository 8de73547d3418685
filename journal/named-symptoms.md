# Searches for a named symptom

## The problem

On 24 four-core nodes at the full load, 200 named symptoms in healthy services (`bench investigations --cases symptoms`) had
a p99 of 17 and 26 s in two rounds, against a required 3 s. The rounds held CPU slots for 354 and 516 s. The median of the
step `coverage` was 5.2 to 5.7 s, and that of `detect` 3.1 to 3.6 s. The causes below are from the code; no profile was taken.

- `coverage` included a scan of the scope's current records on all nodes, only to list the services with the symptom's
  fields. It was not the wait for a turn, which is the step `limit`.
- `detect` scanned the current window again, and the baseline or the preceding hour, in each of up to 64 services.
- The rollups count span statuses and log levels (`query.CountIndex`). The added filter `status exists` prevented that for
  statuses, and the window's edges between two buckets needed a scan for levels.
- Without a baseline in the request, a healthy answer was searched twice, the second time with 26 hours of history.
- Each owner of a service in scope scans the points of a named metric. That call shared its usual latency with the reads of
  rollups, so it was a straggler by their measure, and the hedge repeated the scan.

## The decision

| Symptom | Current window | Baseline |
|---|---|---|
| Span status, log level | Rollups | Rollups, without a turn |
| A least duration | A scan of the services whose octaves of durations do not rule it out | A scan of the suspects |
| Another filter | One scan; two above 64 services | A scan of the suspects |
| A metric | One scan per owner; one more unless it is a health metric in up to 64 services | In the same scan |

A service is no suspect if it has 100 current records, and in each cell less than 0.2% match. That is the least difference of
`detect.NamedShareTest`, so no baseline makes a rise of it. Without a suspect there is no second search. Filters also use
the read-ahead of healthy scopes, and calls with a metric have their own usual latency.

## Measurements

Two clusters of 3 nodes ran at the same time on one saturated machine, with `--scale 0.005 --services 240 --incidents 2
--window 2m --baseline-ages 1h --warmup 45s --cases symptoms`. All 600 answers of each build were right.

| Three rounds | Before | After |
|---|---|---|
| CPU-s beyond the rate before the round | 22.5, 9.7, 11.8 | 12.9, 6.0, 10.2 |
| Seconds in CPU slots | 40, 16, 51 | 30, 19, 40 |
| p99, s | 3.8, 1.6, 6.4 | 3.0, 2.1, 4.8 |

The CPU time fell by a third. The latencies are within the noise. This size probably understates the gain: the `CountIndex`
needs a million rows in the planned parts, and a scan asks 3 nodes instead of 24. The measured build still took a turn for
statuses and levels, and had one usual latency. Neither of those two changes, nor any other by itself, was measured.

`rollout_before_counter_fall`, the only family of `bench/accuracy` with a named symptom, had 12 of 12 right in both builds.
No family names a filter.

## What remains

- **A named metric** is always derived from rows (`summary.Metrics`), because the health table omits labels. A test of the
  stored sum would miss a rise in one small series. If the rollups recorded that a metric has lost no label, they could
  answer exactly. Until then, one scan for the scope would replace one for each owner.
- **A filter of bodies** scans the current window. Templates cannot rule it out, because the text can be in a masked value.
  As the filter of an aggregate, it also does not use the token filters of parts. A separate query for the matches would.
- **A duration** within an octave of a service's usual tail is not ruled out.
- Each count by the `CountIndex` takes two round trips without a hedge. The `detailStep` could return those series instead.
- Requests share no closed slices of time, and a named symptom that an episode covers is still a search.
