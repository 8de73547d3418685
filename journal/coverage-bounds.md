# Bounds instead of successors

## Problem

Release 0.4.0 inferred that a stopped instance had ended from a successor, from rate tests and from its callers' spans, and it recognized the
retries of refused batches by fingerprints. Ten known wrong answers came from those guesses. With one of 720 pods ending every 45 s, 35 of 36
fleet-wide investigations were `inconclusive`, while a stall during a scale-out was not mentioned. The successor rule also panicked on a
restarted session, after which `sync.Once` served a half-built summary and the retry named a false cause.

## Decision

Only a fact ends an origin. Any other stopped instance is listed, with a bound on its traffic. [Coverage](../docs/coverage.md) has the rules.

## The bound

The design began with `min(earlier share, fall of the service's rate)`, with one comparison of 5 minutes on each side. A seeded test of rollouts,
scalings, stalls, late signals and refusals (`TestResultAccountsForEachMissingRecord`) compared each result with the records that were really missing.

| Attempt | What failed | Change |
|---|---|---|
| Measure after the last stop of a group | 3 of 40 seeds. A pod that stalled and was then replaced left no later fall: 5% stated, 7.2% missing. A running rollout had no later cell at all. | A stop within the window is measured in the window itself. |
| Use every cell before the stop | The first cell of a young service is partial: 0% stated, 7.1% missing. | Skip it. |
| A fact ends an instance whatever preceded it | A pod that had lagged for 6 minutes ended without a statement. | It stays unaccounted for earlier windows. |
| Add two standard deviations | Not built. At 5 requests a second they are 8%, so about a third of healthy rollouts would wait. | The bound is an estimate, under the stated assumption that the demand has not risen. |
| 5 minutes at any rate | At 0.5 requests a second, 6.3% of 4,000 healthy services waited. At 3.3, a recorded rolling restart was `inconclusive` in 5 of 6 investigations between 135 and 180 s. | Compare up to 30 minutes at low rates. A fall within the noise ends an open-ended window at the stop, which is always true. |
| 30 minutes after the stop | A real loss of traffic 6 minutes after a scale-down counted as a stall. | Prefer the first 3 minutes if the later fall is evidently larger. |
| Take the earlier share as a mean of 5 minutes | An independent model tester scaled 20 pods down to 5, of which one then stalled: 5.5% stated, 18% missing. | Count only the hosts that remain, and use the last cells if the share is evidently higher there. |
| Take a stated end as "ended some time before" | The same tester evicted a pod 100 s after its stall: nothing stated, 8% missing. | Only scrapes, which repeat an end, mean that. |

The test then passed 400 seeds. Its oracle allows 3 points of share, and has two exemptions, which are the documented lateness bounds: one signal
of an instance that is under 3 minutes old, and the last records of an ended instance if they fit into a pause that its rate explains.

## The verdict of a fleet

If any waiting service made the fleet `inconclusive`, 4,000 services would never have a verdict, because noise alone makes some wait. A mean
of the bounds would let 1 of 10 services lose half of its hosts. So the limits are counts of services: 10% may wait, and 2% may lag. Neither is tuned.
At 0.2 requests a second, noise alone made 8% wait, so services whose fall is within the noise have a limit of 30%.

## Facts

Facts are origins without a service, so they join, move and expire without a new format. They name no service, since a workload's name need not
be `service.name`, so every partition reads them. All facts of a tenant are in one shard, where 60,000 pods use most of the 100,000 entries above
which idle origins are forgotten after 20 minutes.

Terminal phases alone would miss most deletions, because a deleted pod is gone before the next scrape. A staleness marker alone can be a failed
scrape. A marker beside a sample of the same scrape is neither.

## Refusals

Each node compares its own refused and accepted batches. If all are below 1%, so is their sum, and the leader needs no counts. The price: at 1% or
more, refusals of different batches every 15 s now hold coverage for up to 5 minutes, where fingerprints held it for about 25 s.

## Native queries

Coverage needs every shard, and a query does not. In the body, its failure would either fail the query or change the bytes of a pinned read, so it
is in headers, and can be `unknown`.
Against an export of the same row, in a tenant of 22,000 pods, the median rose from 3.0 to 3.5 ms for one service, and from 3.2 to 4.0 ms for all.
The 99th percentile rose from about 20 to 90 ms, because one query in each 5 s derives the next views.

## Results

| Check | 0.4.0 | Now |
|---|---|---|
| 120 services, one pod ending every 45 s: `no_anomaly` | 1 of 36 | 30, 35 and 33 of 35 |
| 4,000 services at 0.5, 0.2 and 0.05 requests a second | Not run | 58 of 58, 58 of 58 and 53 of 53 |
| Services that wait in those runs | | 2%, 8% and 13% |
| Coverage of 60,000 hosts behind gateways, CPU-ms with a known epoch, the next, and empty caches | 1.3, 4.6, 45 | 1.2, 5.0, 21 |

The misses in the first row were first taken for an overloaded machine. They were not coverage: with about 5 minutes of records, the health of a large
fleet was screened in a window that left no baseline.

At low rates, some service nearly always has a fall within the noise, so the window of a fleet-wide `no_anomaly` ends about 4.5 minutes back.
Newer records are still searched. A window for each service would be better.
