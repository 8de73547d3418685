# Progress by origin

This supersedes the estimates of `watermarks.md` and the per-shard rules of `window-coverage.md`.

## Problem

Release 0.2.0 tracked progress by stream. It treated all gateways as one source and took the maximum, let a source's newest signal vouch for its
idle ones, and forgot a silent source after 15 minutes. With two gateways, one 40 s behind, an investigation blamed the wrong release and reported no
gap. A real Collector's retries, a second Prometheus and a partition each gave a complete window with missing records. In the other direction,
every rolling restart was inconclusive.

## When a stock sender has covered a time

| Option | Outcome |
|---|---|
| The origin's newest record | Wrong after any retry: a Collector has ten requests in flight, and new ones overtake those in backoff. |
| Detect holes in record times | Rejected on paper. One missing request of a stream with a record a second leaves a gap of 1.05 s among gaps of 1 s. Prometheus divides a scrape among requests by series, which leaves no gap at all. |
| Now minus a constant | Right for short outages. After one of 3 minutes, the overtaken requests are 3 minutes old. |
| **The newest record that was delivered 50 s ago** | Chosen. It holds for an outage of any length, because the longest default backoff is 45 s and an attempt takes 5 s. |

The price is that coverage is always a minute behind. `DeliveredThrough` gives the engine the undelayed time for finding causes; only `no_anomaly` waits.
A backfill would also wait a minute, so records from before an origin's first delivery count at once. A snapshot in the middle of a concurrent backfill can
therefore be called complete.

Delivery times are on the lease clock. They join by maximum, so one reading of a wall clock that is 500 days ahead would have stalled an origin for
500 days, and one that was two days behind did remove a source in 0.2.0.

## Where the state is

A retry must reach the shard of the first attempt, so a gateway's batches go to shards by hash, and every shard sees every origin.

| Option (arithmetic, not built) | Cost with 180,000 origins and 48 shards |
|---|---|
| Every shard keeps what it saw | 8.6 million entries, written at each flush and merged by a first request |
| Split batches by origin | Encodes each batch again, and ends its atomicity |
| Forward progress before the acknowledgement | Doubles the commits and their latency |
| Forward it later, and read only the copies | Coverage lags the rows, so a snapshot has records of origins that it does not know |
| **Keep it in the header, move it every 10 s, and read both** | One entry per origin, plus 10 s of updates |

The last needs a join that is associative and idempotent. That rules out counts and mean intervals, so the cadence is a bitmap of 15 s slots. A reader
adds only what changed since its previous epoch. A spill is the one change that is not a join, so all shards spill at the same moment.

Hiding the rows of a spread sender beyond its prefix would need a second cut per shard in every read, merge and rollup, or would stop all flushes while one
shard is cut off. Those rows are visible, and do not count.

## Measurements

`BenchmarkCoverageRound`, CPU-ms per request, three alternating runs on an idle machine, with 8 cores:

| | 0.2.0, cold | Cold | Warm |
|---|---|---|---|
| Agents | 16.3 / 16.7 / 14.0 | 10.0 / 9.3 / 9.6 | 6.4 / 5.2 / 4.7 |
| A sixth silent | 21.2 / 17.6 / 18.5 | 12.2 / 11.5 / 12.2 | 9.5 / 8.2 / 8.9 |
| Gateways | | 8.2 / 7.2 / 7.3 | 5.1 / 4.0 / 4.9 |

The first version was no faster when cold. A leader's checkpoint every 2 s, in place of replaying 30 s of headers, took it from 22.5 to 15.7 with agents and from
20.5 to 10.4 with gateways (one run each on a busy machine). It moves that work into the background, outside the benchmark. What remains is mostly the 12,000
entries of each fleet-wide answer, and garbage collection.

Ingest of 200,000 log records a second from 60,000 hosts, 25 per origin and batch, took these CPU-s in a minute on three nodes of a busy machine:

| | Before | First version |
|---|---|---|
| No headers | 57.7 / 55.6 / 58.1 | 59.2 / 63.2 / 60.7 |
| Three gateways with `X-Source-Id` | 56.5 / 50.3 / 56.6, in 3 shards | 57.5 / 61.1 / 58.0, in all 24 |

In its profile, merging runs took 4.0%, mostly to sort them. Grouping by service without sorting takes 1.5%. Collecting origins takes 2.0%, and routing
0.9%. So tracking origins costs about 4% of gateway ingest. A source that declares watermarks has no origins to collect.

With 50,000 pods that send directly, 200 investigations and nodes of 2 GiB, the caches of 41 MB overflow and tables are indexed again. Sorting their streams
took 18% of a node's CPU time. Only declarations need that order; without it, indexing takes 2.3% (one profile each).

## Wrong guesses

- Lateness as the last delivery minus the newest record, above 20 s. On replays of a recorded fleet that marked up to 25 of 100 healthy origins as lagging, because a
  replay uploads old records at once. It is now ignored during an origin's first 50 s. The threshold is 35 s, because tail sampling holds spans for 30 s.
  Of 12 replays of healthy fleets and rolling restarts, one then has a lagging origin, whose recording does lack an export.
- That a request is overtaken for at most one backoff. While one shard is down the others take newer batches, so the bound must count from the end of the
  outage. Each epoch now records the last outage.
- Deriving the wall time of the first delivery from the epoch's. With the cluster's clock ahead, every origin became a backfill. It is now stored.
- A live gateway as evidence for its idle origins. That retires a host that is cut off from the gateway, so only the same host vouches.
- Listing only lagging and silent origins. Clients of 0.2.0 expect the name of every source that holds a window back.

## Open

- A scale-down or a finished job leaves no evidence here. It is silent for an hour, unless the engine accounts for its requests.
- Instances that stall just as as many new ones start look like a rolling restart, and are retired after 2 minutes.
