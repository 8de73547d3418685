# Named symptoms

**The owners of the rollups screen a named symptom, and only suspects read their history. A symptom that began with an episode is projected.**
On five nodes a warm round of 200 takes two thirds of the CPU time. It has not been measured at full size, where the required p99 is 3 s.

## The problem

On 24 four-core nodes at the full load, 200 named symptoms in healthy services (`bench investigations --cases symptoms`) had a p99 of 17 and 26 s. A first change read the current
window before the baseline, and let the `query.CountIndex` count statuses and levels. That gave 6.4 and 4.2 s, with a median of 0.8 to 1.3 s in the step `detect`. The causes that remained:

- A filter that was not negligible took a query for each of three grids of its baseline. If it had not risen, the whole search ran again with 26 hours.
- Each owner in scope scanned the points of a metric, for each of four grids, and again in that second search. The read-ahead of healthy scopes did not apply.
- The filter was that of an aggregate, so a scan rebuilt every log body. Scans took a fifth of a local profile of the nodes, ingest included.
- Alerts name a symptom, so none of their requests was a projection. In a scope of 115 services the answer was `inconclusive`, because only 64 were examined.

## The screen

| Symptom | Rollups, 26 hours | Rows, 10 minutes | Proxy for an older onset |
|---|---|---|---|
| Status, outcome, level, host, template | Decide | None | |
| A least duration | Rule out a negligible share | One scan | The octaves on both sides of the limit |
| A log body | The population | One scan, with the symptom as the query's filter | The templates of the matches, if 90% of their records match |
| A health metric | Rule out the rise of an idle counter | One scan | Its sum, with the square root of the ratio |
| Another metric, or one with `labels` | | The same, and then one scan for each step of 26 hours | None |
| An attribute | Rule out services without records | As before | None |

A scan covers all undecided services, and starts with the read-ahead. Above 64 of those, the requested service decides, and the others are a note instead of an omission.

| Option | Verdict |
|---|---|
| Trust the proxies, and scan nothing | Not built. It misses a rise in one small label set, and any change within an octave. Bodies need a scan anyway, so the p99 would still wait for the slowest node. |
| Ask only the nodes with a service's sources | Not built. By estimate, five services of 15 hosts reach nearly all of 24 nodes, and flushed parts have no list of services. |
| Store all labels of error counters | Not built. Every tick would read them. |

**The cost in accuracy:** an onset that is over 10 minutes old and that its proxy does not show is missed. No case of the suite below lost a right first cause.

## Projections

A change of the symptom becomes a link of the one episode that began within a minute of it, in its service or below. If several did, one with a traced symptom of the service wins, and then one of the same kind.
My first version took the service's strongest link, and found two equal episodes, because only their time assigns logs and metrics to simultaneous faults. An uncovered change is searched.

Requests about an ended incident were already projections while the ticks had no gap since. An ended episode is now projected across a gap too, if the request's own windows can check the rest of its scope.
An incident from before the first tick is still a search.

## Measurements

Five nodes on one otherwise idle machine with 32 cores, a03091f2 against 6298644f, three alternating runs of three rounds:
`bench investigations --nodes 5 --seed 5803 --scale 0.004 --services 480 --window 3m --warmup 10s --baseline-ages 1h --cases symptoms`.

| | Before | After |
|---|---|---|
| First rounds: CPU seconds beyond ingest | 7.5–8.5 | 6.3–7.8 |
| Their p99, ms | 312–358 | 287–345 |
| Later rounds: CPU seconds beyond ingest | 4.7–7.5, mean 5.8 | 2.5–5.2, mean 3.8 |
| Their p99, ms | 189–328 | 93–221 |
| Right answers, % | 96.5–100 | 98–100 |

This size understates a scan, which asks 5 nodes instead of 24, and has little history. No part of the screen was measured by itself. In a later run of this seed, the four answers that were not right were `inconclusive`
because one sparse service lacked spans. In a deep graph of 1,000 services with a failing shared database, all 20 named symptoms of each mixed round were projections, and right, 30 and 60 s after the onset.

The suite `named` of `bench/accuracy` has nine model-written families with onsets of up to 40 minutes. About half of its faults are projections now.

| Seeds | Top 1 | Healthy cases with a cause | |
|---|---|---|---|
| 585001, 10 of each | 79 → 79 of 80 | 0 → 0 of 10 | Only these changes, and those of the rollups' evidence |
| 585101, 8 of each | 58 → 60 of 64 | 2 → 2 of 8 | With the other changes to the analysis |

## What remains

- Bodies, most metrics and some durations take one scan on every node, and wait for the slowest leader. Requests share no closed slices of it.
- A suspect that no episode covers pays the earlier cost, including the second search.
- A sparse label set of a named histogram can be a false cause, as it could before.
- 40% of the suite's request counts differ from the truth, before and after. That is undiagnosed.
