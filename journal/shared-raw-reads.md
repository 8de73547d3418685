# Raw reads that follow the incidents

## Problem

The symptom-first engine fetched and joined the spans of every incident on the coordinator of every request. A round of 200 requests has about 560
pairs of a request and an incident, but only 12 incidents. At full load about 12 cores are spare, so a p99 of 1 s allows 12 CPU-s for the round.

Roofline: 12 incidents, 2 samples, 2 windows and 2,000 spans are 100,000 spans, or 0.2 CPU-s to decode and join. Three calls for each pair, at about
0.5 ms, add 0.8 CPU-s. The evidence must read each request's own baseline: about 1,000 distinct queries, or 1.5 CPU-s.

## Method

`bench investigations --baseline-ages 1h,504h --gateways 4 --cases own`: 5 nodes, 480 services, 12 incidents. From the second row on, one cluster was
restarted with each binary. The machine had a load average of 100 to 350 on 32 cores, so latencies meant nothing, and CPU-s (with ingest and merges) are
single runs that vary by a third. The counts come from temporary logging. The incidents aged from 7 to 25 minutes meanwhile.

| Change | CPU-s, first round | Later round | Its own effect |
|---|---|---|---|
| None | 165 | 162 | |
| Reads on one owner with a cache of joined spans, together with smaller samples and less discovery (7eb4828) | 76 to 91 | 62 | Not separated. Raw reads were then about 35 CPU-s. |
| Baseline before the onset, rounded windows, cached results, spans laid out by trace | 68 | | 223 contrasts, but still 545 trace samples and 2.8 million spans |
| Only the services at which harm enters | 40 to 48 | 27 | 294 trace samples and 1.4 million spans, mostly of one service instead of 20 to 40. Raw reads about 14 CPU-s. |
| Onsets dated only at origins and in their own tables; contrasts counted by origin | 32 | 17.5 | Rollup reads and detection 18.7 to 8.7 CPU-s; `ContrastSpans` 2.8 to 1.9 |

Not measured alone: decoding only the selected spans, sampling trace IDs in place, and caching the identity of rows for each epoch (2% of the
investigation time in a full-load profile). The search for producers was changed by reasoning, because the simulated fleet has no queues.

## Options and failures

- **A cache on each coordinator** cannot work: with 24 nodes, each coordinates fewer than 2 fleet-wide requests. Shipping cached spans would move over 1 GB
  in a round. One coordinator for all fleet-wide requests would make a 4-core node the limit. None of these was built.
- **Rounded windows were not enough.** I expected a few dozen distinct samples and counted 688. The set of services differed in nearly every request, since
  each weak symptom of a caller added its callees. The split by the rollups' excess in each call fixed that.
- **Recognizing abandoned requests by their message**, to fall back to whole traces, did so for 318 groups: "deadline exceeded" is a common text of ordinary
  failures. The sample of a failing service now includes its main caller.
- **The time before the onset is not always healthy.** A sparse operation had an onset 15 minutes late, and 4 of 200 answers lost their attribute; the onset
  now comes from the clearest series, with z ≥ 10. A canary's onset was 40 s late, so the baseline had its first failures and its hosts were blamed; a
  contrast's baseline now ends before a rollout.
- **Small samples** found no origin in 1 of 57 cases. Such a sample is now repeated with four times the spans.
- **A current sample at an onset before the request's window** would make samples wholly independent of requests. It was rejected, because it would explain
  the first of two successive faults to a user who asked about the second.

`bench/accuracy -size small -cases 76 -seed 7300` had 69 right before these changes and 70 after all but the last corrections.

## Against 0.2.0

7d1fcd1 and dcf08a0 ran alternately, three times each, on 16 cores of an idle AMD EPYC machine, under the benchmark of dcf08a0 with
`--baseline-ages 504h --gateways 4 --warmup 20s --repeats 1 --round-interval 1s`. CPU-s include ingest.

| Case | p99 ms, 7d1fcd1 | p99 ms, dcf08a0 | CPU-s, 7d1fcd1 | CPU-s, dcf08a0 | Wrong, 7d1fcd1 | Wrong, dcf08a0 | Lagging, dcf08a0 |
|---|---|---|---|---|---|---|---|
| `first` | 1,888 / 2,139 / 2,000 | 8,960 / 9,696 / 7,592 | 28 / 31 / 30 | 133 / 146 / 112 | 40 each | 0 | 28 / 68 / 58 |
| `own` | 1,038 / 1,016 / 1,088 | 1,088 / 1,104 / 1,088 | 16 / 16 / 17 | 16 / 17 / 17 | 40 each | 0 | 57 / 73 / 70 |
| `service` | 838 / 1,040 / 733 | 517 / 399 / 444 | 9.5 / 10.0 / 8.4 | 7.5 / 6.2 / 6.6 | 0 / 1 / 0 | 0 / 5 / 0 | 0 / 1 / 89 |
| `cold` | 1,872 / 1,839 / 2,365 | 1,840 / 1,312 / 1,200 | 27 / 26 / 30 | 28 / 21 / 19 | 40 each | 0 | 56 / 56 / 68 |
| `alone`, scoped | 584 / 221 / 214 | 308 / 179 / 24 | 0.54 / 0.38 / 0.39 | 0.54 / 0.35 / 0.14 | 0 | 0 | 0 / 0 / 1 |
| `alone`, fleet-wide | 568 / 814 / 480 | 448 / 435 / 496 | 2.1 / 2.4 / 2.2 | 2.5 / 1.3 / 1.3 | 1 each | 0 | 0 |

Two results are worse, and neither was profiled. The first round is over four times slower. `cold` reads the same raw rows with empty caches, so the
likely cause is baseline rollups that are derived from rows after the benchmark's restart. And up to 89 of 200 answers were withheld as lagging, against
at most 5 at 7d1fcd1.

## What remains

Decoding and testing the detailed rollups is now the largest cost, about 10 of 32 CPU-s, and it follows the requests. Coarser baseline cells would save about
a quarter of it, but change what counts as a burst. A block is sorted by origin, so a one-minute sample decompresses up to 65,536 rows of each column. That
dominates one request alone on compacted data.

## The resulting reads

An [investigation](../docs/investigations.md) finds symptoms in [rollups](../docs/rollups.md). It reads records only for three purposes:

| Read | Records in each window | Baseline | Result |
|---|---|---|---|
| Trace sample | 1,500 to 20,000 spans, for about 20 bad requests; four times as many if that finds no origin | Before the onset | The origin of each symptom, with an example span |
| Contrast | 1,000 to 6,000 spans with all attributes, or log counts by resource attribute | Before the onset | The values that separate the bad records |
| Evidence | About 4,000 records of one service | The request's | The rows of queries that can be replayed |

A window lasts at least a minute, unless the request's is shorter. The time before the onset is used only if the onset is known from a series with
z ≥ 10; otherwise the request's baseline is.

A service is not sampled if 70 to 150% of its additional failures or time are in calls to a callee that shows as much, nor for a provisional symptom
that is brief or has clear harm below it. Each other service is sampled with any callee that the rollups do not explain and, for failures, its main caller.
Whole traces are read for rejections, unnamed calls and names that namespaces share, and when a sample contradicts the rollups.

Queue delay comes from 200 messages in the last 5 minutes of each window, for up to 4 consumers, joined with producers up to 30 minutes earlier.
Above about 64 services, only those that sent one of the first 16 messages are searched.

Each read runs on the owner of its service's rollups, or else on the standby or the coordinator. Windows are whole minutes where they can be, and
sampling rates are powers of two, so requests about one incident read the same rows. The owner caches spans and results in 1% of its memory budget.
A key has the number of selected rows, which only new data changes, so no entry is stale.
