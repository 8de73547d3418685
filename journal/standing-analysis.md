# One analysis for all requests

**One node searches the fleet every 10 s and commits a record. A request measures the record's episodes in its own windows, and searches only suspects.**
[Where the time goes](where-the-time-goes.md) has the latest run at the full load. This entry is of the first version; [ticks](continued-ticks.md) and [projections](one-round-trip.md) have changed since.
**The target of 1 s is not met**, nor are those of the tick and of the CPU time.
[Investigations](../docs/investigations.md#the-standing-analysis) describes the result, and [another entry](analysis-publication.md) where the record is stored.

## Problem

In 0.6.0, each request screened its scope, traced its symptoms and read its evidence. Requests with their own windows shared little, and every step waited for the
slowest of 24 busy nodes. A prototype of a shared analysis had still waited: for the limit on analyses, for late ticks, and for steps that asked all nodes.

Three properties had to remain. A snapshot and a request give the same bytes on every node. Figures and evidence are of the request's windows, and replay.
A regression that only the request's baseline shows is found.

## Decisions

Only the chosen options were built, apart from those under [What failed](#what-failed).

| Question | Choice | Rejected |
|---|---|---|
| What does the record hold? | The search's own values: findings, diagnoses and example spans. A projection renders them with the code of a search. | Rendered causes cannot be restricted to a scope or measured in other windows. |
| How is it encoded? | A reflective codec that keeps shared pointers. The hash of the types is the version. | CBOR and gob copy shared pointers, whose identity the report uses. Separate wire types would have to follow each change of the search. |
| Where is the evidence? | In the caches of the service's rollup owner and its standby, which prefetch it after each tick. A request makes one call to each owner. | In the record: only the owner knows whether late rows have changed a slice since, and rows of metrics are large. A query that names the analyzer's snapshot would need 720 pins. |
| Which times does evidence cover? | One aligned slice of 30 s × 2^k in each window, which overlapping requests share. The rollups' version of the slice is its cache key. | Merged slices: the merge of averages does not have the bytes of the replay. |
| What finds a regression against an old baseline? | Totals by service and whole minutes, cached by their owners. Up to four suspects are then searched. | A search for each distinct baseline is what 0.6.0 did. |
| What answers a healthy scope? | A search, unless the request is about all of over 64 services. | The fleet's threshold is higher than that of a small scope, so the record cannot vouch for it. |
| What if the request's windows do not show an episode? | A search of a small scope, and a note in a large one | One episode would make every fleet-wide request repeat the analysis. |

A projection passes no concurrency limit and never waits for a tick. Without a record of the last 30 s, or [up to 15 minutes](search-turns.md#a-late-record-must-not-become-200-searches) in a large fleet, the request is a search.

## Measurements

All of them include the other changes of this release, above all those to coverage, hedging and the commits.

**Five nodes on one idle machine with 32 cores**, 0.6.0 against 014d3281, three alternating runs of two rounds of 200 requests:
`bench investigations --nodes 5 --seed 5801 --scale 0.01 --services 640 --window 3m --warmup 15s --baseline-ages 1h --cases first,own,default,cold --repeats 2`.

| Case | p99 of 0.6.0, ms | p99, ms | CPU seconds beyond ingest, 0.6.0 | CPU seconds |
|---|---|---|---|---|
| `first` | 1,235–1,304 | 157–252 | 28.3–28.8 | 3.8–4.8 |
| `own` | 815–1,260 | 96–137 | 18.5–21.7 | 2.4–3.5 |
| `default` | 411–1,373 | 61–112 | 9.4–22.7 | 1.5–2.6 |
| `cold` | 1,420–2,134 | 149–266 | 30.8–43.7 | 3.8–5.9 |

That is about 0.12 to 0.16 of the CPU time, where the target was 0.1. About 60% of the requests were projections. A tick took 0.18 to 0.55 s.
Of a round's 200 answers, 152 to 200 were right with 0.6.0, and 196 to 200 now, apart from one `cold` round with 156, whose cause is unknown.

**24 machines with four cores at the full load**, one run of each commit. In the second, the hosts withheld 15% of the CPU time, and 25 to 50% from five nodes.

| | First version | 5dbeef50 | Target |
|---|---|---|---|
| p99 of `first`, s | 3.3 | 4.4 | 1 |
| `own` | 2.5–2.9 in the first 90 s, then 0.94–1.7 | 1.8, 1.0, 0.94 | 1 |
| `default` | 1.0–2.5 | 1.7, 1.4, 0.7 | 1 |
| `cold` | 1.5–4.0 | 2.7, 2.2, 1.9 | 1.5 |
| A tick, s | 2.4–5.4 | 1.4–2.3 while healthy, 3–7 with 12 incidents | 1 |
| Cores for ticks | Not measured | Typically 0.9–2.3 | 1 |

A record had 850 to 900 KB before compression. In warm rounds, fleet-wide projections took 0.4 to 1.2 s, and the slowest requests were searches of healthy scopes.
In `first` and `cold`, the projection itself took 1.2 to 1.8 s, for the raw scans of a new baseline slice and the fleet's totals in it.

**Accuracy**, paired with 0.6.0 on seeds that were not used before. `bench/accuracy` runs the ticks before each request.

| Seed | Cases | Top 1 | Mechanism | False causes |
|---|---|---|---|---|
| 580001, the first version | 326, of which 223 projected | 172 → 172 of 192 | 167 → 166 | 6 → 4 of 94 |
| 580011, with 100 further services | 77 | 67 → 68 | 65 → 67 | |
| 580021 | 149, of which 107 projected | 125 → 126 of 138 | 119 → 119 | 0 → 1 of 11 |

`test/sim` checks identical bytes with each node killed in turn and under a pin that is 3 minutes old, and that an episode keeps its ID.

## What failed

- **A weak episode came and went.** One bad host was at the fleet's threshold, so 40 fleet-wide answers were wrong in 7 of 18 rounds. An episode that the fleet's
  search misses is now tested in its own service, and an established one stays for six further ticks.
- **Late senders stopped all ticks.** During a lag of 85 s, every service looked silent, each tick timed out, and the standbys tripled the work. A tick now ends where
  most senders have delivered, and standbys wait longer. That has not been measured under a lag at full size.
- **A pause for a busy node skipped a tick.** The record was 25 s old, and 45 answers of `first` were wrong. A due tick now starts at once, and the analyzer pauses only while
  half of the nodes are starved. That has not been measured at full size either.
- **The loss of a zone ended the projections.** Ticks took 8 to 18 s, or failed at their timeout of 20 s, and the standbys repeated them. After 30 s without a record, all requests
  were searches, which slowed the ticks further: up to 73% got 429 for 2 minutes. After a restart of all nodes, no tick finished in the 3 minutes observed. A tick now has 60 s, a standby
  waits as long, the record of a large fleet is used for 2 minutes with a gap, and wide searches yield to an overdue tick.
  Not measured at full size. A default request has no check of the newer data.
- **Cache keys changed with every epoch.** That of a metric's evidence included a margin of 6 minutes for replicas, which always has new rows. The margin now counts only for
  a result with replicas. Row counts waited for CPU slots, and are now cached by the rollups' version.
- **Counts were extrapolated from a slice.** With seed 580011, 62 of 66 were right, against 65 of 65. A count is now that of the slice, and states its window.
- **Callers of a shared dependency were searches**, 50 of 1,000 requests. Keeping each caller's call paths did not help, because one sample of traces serves the whole dependency.
  The projection now infers the caller's calls, and keeps the episode only if its own evidence shows the fault.

## Open

- A fleet-wide request with its own windows still asks every owner for totals, and the first request for a baseline slice scans rows.
- [Another entry](continued-ticks.md) has what a tick takes since it continues settled episodes.
- [Wide episodes](wide-outages.md) have their own entry.
- The known bug `investigation_drift_in_large_fleet` is not fixed. Its test now runs a search, because the end of a tick's window hid it.
