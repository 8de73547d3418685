# `no_anomaly` rests on a measurement that the search cannot alter

## The problem

`no_anomaly` was the default branch of the verdict, so each of about ten steps that can drop a symptom voted for health. Eight reproductions gave it
during an outage, one while every request failed. Each earlier fix had been another exception in one of those steps.

## The design

1. The search runs as before. A result with a cause costs nothing more.
2. Otherwise `measureBounds` reads the request's own windows for every service in scope, without the index. Package `bounds` compares sums, and knows no
   scan, cap or hypothesis. [The manual](../docs/investigations.md#the-check-of-no_anomaly) has its quantities.
3. A gross change beyond chance starts a second search (`followUp`). That reads the service's details whatever its screen says, and restores the evidence
   of gross failures. The same search reads older raw records if the first has left any unread.
4. A change that is left forbids `no_anomaly`, and the report states its figures. `removeRefutedChanges` is the only exception. It takes a measurement of
   further records: routes, sampling weights, namespaces or earlier days. The stated limits still include such a change.

The summary has two figures for each quantity. One is the upper confidence bound of what was measured. The other is the least change that is certain to
forbid the verdict, which is much larger than the simulated figure that it replaces: about 20 points of failures at 3 requests a second.

The check alone would have made most reproductions `inconclusive`. They get their cause because the dismissals were fixed too; `bugs/` has each.

| Option | Result |
|---|---|
| Check before the details, in every request | Not built. It would undo the index for the 200 requests of an incident. The price is that a second, dismissed fault beside a found cause is not checked. |
| The median cell as the usual level | Failed the property test: outages for a third of the time touch two thirds of the cells of 5 minutes. Failures and latency use the best quartile, which took the healthy cases that became `inconclusive` from 4 to 7. |
| The same for throughput and backlogs | Not tried, since pauses and batch jobs are usual. They use the worst 5% of the baseline; 10% missed an hourly job. |
| The variance of latency from all cells | Earlier episodes widened the limit from 5.7 to 6.5 times. It is that of the current window. |
| Latency against all baseline cells | A recovery from fast failures was a gross slowdown. Cells with many failures are left out. |
| Restore the evidence of any gross failure share | A new tail sampler became a cause. The weights of spans refute it first. |

Deleted: `FindDetectionLimit`, `measureDetectionLimits` and `Findings.MinDetectable`. **Kept**, although the review expected them to go: `addDoubts` and
`weakSymptoms`, which state changes far below a gross one; `isComparable`, which covers logs; and the second scan of `scanLoss`, without which that loss
would have no cause. Their removal was not tried.

## Measurements

    go run ./bench/accuracy -suite families,triggers,null -seed 7001 -seeds 12
    go run ./bench/accuracy -suite cluster,sources,ambiguous,heldout-faults,heldout-triggers,heldout-null -seed 7001 -seeds 5
    go run ./bench/accuracy -suite large -seed 7001 -seeds 15
    go run ./bench/accuracy -suite recorded,fleet,late -seed 7001 -seeds 2 -data DIRECTORY
    go run ./bench/accuracy -suite families,triggers,null -seed 9001 -seeds 4

The first four, 2,214 cases, were run after each change and informed it. The last, 484 cases, was run once at the end.

| Cases | 0.5.0, seed 7001 | Now | 0.5.0, seed 9001 | Now |
|---|---|---|---|---|
| Right mechanism | 1,285 | 1,286 | 278 | 278 |
| Wrong location | 85 | 84 | 15 | 15 |
| A fault with `no_anomaly` | 41 | 39 | 10 | 9 |
| A healthy case with a cause | 25 | 24 | 2 | 2 |
| `inconclusive` | 42 | 51 | 1 | 3 |

The suites have few of the dismissed shapes, so they show the price and not the gain. Eight healthy cases became `inconclusive`: four of `periodic_load`,
whose worker is 50 to 500 times as slow during a job; three of `large`, in sparse metrics of one service; and one rollback with too few later requests.
The live replay of the fleet's recordings still gives 96 of 96. The property test has 12 seeds, and passed on 120.

**Cost.** Three alternating runs of one seed on a busy machine, in CPU-s of the whole process, of which the simulation is most:

| Suite | 0.5.0 | Now | Median ms for each investigation |
|---|---|---|---|
| `families` | 28.0 to 31.2 | 27.4 to 31.4 | 390 and 373 |
| `null` | 32.1 to 34.6 | 32.2 to 37.8 | 373 and 411 |
| `large` | 20.8 to 25.0 | 24.2 to 27.7 | 5,876 and 6,237 |

That is within the noise, but these runs derive their rollups from rows, which hides the cost on a cluster. There, a fleet-wide request without a cause now
reads the operations and instances of all services on about 90 cells, which the index used to spare it. **That was not measured.** Neither were windows of days.

**On a cluster.** `bench investigations --seed 6113 --incidents 0 --scale 0.002 --nodes 3 --window 3m --requests 100 --repeats 3 --cases first,own`, one run
each on a shared machine, whose load differed. The last three columns are CPU-s in the profiles of all four rounds.

| Build | Median CPU-s of `own` | Work on rollups | Of that, `examineBounds` | `findSymptoms` |
|---|---|---|---|---|
| 0.5.0 | 1.0 | 1.4 | | 1.1 |
| The first check | 6.3 | 10.8 | 4.2 | 1.6 |
| Now | 2.6 | 6.5 | 2.1 | 1.6 |

The mix of operations was computed for every service, and is now only for a change. A given baseline no longer starts a second search for older outcomes,
which it never read. **The cost is still about 2.5 times that of 0.5.0**: the check decodes the cells of every service for the windows of each request, which
the index spares the search. Cells of a minute for the baseline were reverted: three healthy recordings then had a gross loss in a counter.

## What remains

- Measure healthy fleet-wide requests, and windows of 1 to 7 days, with 4,000 services on a cluster.
- The check omits calls, single operations, restarts and resources. Rejections, error logs and counters of failures count only as an outage.
- Most remaining misses are losses of 50 to 90% [in sparse points](bugs/investigation-partial-loss-in-metrics.md), or since before the baseline. An earlier pause of over 5% of the baseline
  blinds the check of throughput, and widens its stated limit accordingly.
- Late hosts in metrics, and [the limits of containers](bugs/investigation-wrong-resource-limit.md).
- [False causes in large fleets](bugs/investigation-drift-in-large-fleet.md). The weights were not fitted again, and most of the table of
  `docs/accuracy.md` is still that of 0.5.0.
