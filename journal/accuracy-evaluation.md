# Evaluating investigations

## Problem

0.4.0 scored 209 of 209 on the load generator's incidents and 206 of 209 on `bench/holdout`, but 115 of 156 on unseen public faults, with a cause in
11 of 42 healthy recordings. Both generators wrote each symptom directly, drew independent noise, had minutes of history and always sent windows.
They could not tell whether a change of the engine helped.

## Options

| Option | Finding |
|---|---|
| More scenarios in `bench/holdout` | It computed one request at a time, so requests could not compete for a pool or a worker, and it needed a cluster. Deleted. |
| The load generator | Built for volume. 0.4.0 gets 189 of 190. Kept as the suite `loadgen`, because the benchmarks need those answers. |
| One discrete-event simulation | 0.6 to 1 CPU-s a case with the engine in process. Chosen. |
| A cluster for every case | 84 cases took 74 s on three nodes, against about 17 s in process. Kept as `-url`, for other releases. With the 0.4.0 binary it gave 38 of 51 and 7 false causes in 32, in line with the rates below. |
| Caching ingested cases | Not built: 1,660 cases take 5.5 minutes without it, and a cache goes stale with the rollups. |
| Merging the fixtures of the engine's tests | Not done. They assert exact figures and promises on chosen records, which random cases cannot. |

## 0.4.0

[The manual](../docs/accuracy.md) defines the suites and measures. These rates come from the scorer built in a checkout of 0.4.0, with 95% intervals.

| Suite | Cases | Top-1 | Mechanism | Spurious causes | False causes |
|---|---|---|---|---|---|
| families | 840 | 77% (74 to 79) | 73% (70 to 76) | 296 | |
| triggers | 180 | 59% (52 to 66) | 20% (15 to 26) | 124 | |
| null | 640 | | | | 23% (20 to 26) |
| large | 20 | | | | 9 of 10 with 400 services, 10 of 10 with 4,000 |
| heldout-faults | 150 | 92% (87 to 95) | 85% (79 to 90) | 59 | |
| heldout-triggers | 150 | 71% (64 to 78) | 7% (4 to 13) | 61 | |
| heldout-null | 120 | | | | 20% (14 to 28) |
| recorded | 139 | 79% (71 to 86) | | 242 | 3 of 28 |
| injected | 120 | 92% (85 to 95) | | 12 | |
| fleet | 108 | 98% | 90% | 6 | 0 of 24 |

The `score` is no probability. On the first three suites, first causes from 0.9 are right in 82%, from 0.8 in 81% and from 0.65 in 84%.

Plain faults are still easy: 19 or 20 of 20 for failures, slowdowns, releases, hosts and flags. The misses have the known reasons. Of 20 cases, none is right
for a relapse, a loss among health checks, a release that drops calls or one that breaks its caller; 1 for a bad node; 2 or 3 for gradual, old or sparsely
measured losses; and 4 for a hidden second fault or an unrecorded call. Three known wrong answers hardly appear in their families: a flapping fault
(20 right), a fault during growth (20) and few bad requests (19). These families draw easier sizes than the tests of those bugs, and do not replace them.
Over a third of the false causes are log statements, and a sixth are error-rate gauges of few requests.

## Wrong guesses

**Noise in each service was expected to look real.** It was too mild. For each operation with 200 server spans in a healthy case, the log durations were cut
into 12 cells. The table has the median and the 90th percentile over the operations.

| Data | p99 / p50 | Variance of the cells, relative to independent spans | Lag-1 autocorrelation | Ratio of the two halves |
|---|---|---|---|---|
| RCABench controls | 3.4, 13.7 | 6.0, 18 | 0.47, 0.68 | 1.14, 1.50 |
| Recorded payments fleet | 4.3, 7.1 | 4.4, 12 | 0.46, 0.60 | 1.12, 1.52 |
| Simulated, noise in each service | 3.5, 6.2 | 2.4, 10 | 0.05, 0.42 | 1.05, 1.16 |
| With a drift that the fleet shares | 3.5, 6.4 | 4.0, 18 | 0.26, 0.55 | 1.12, 1.35 |

The simulation is still somewhat calmer than the recordings, so a fit needs those too.

**A burst of failures 70 s ago was labelled healthy.** With a point every minute, no later point need show that it has ended. The healthy family now starts
at 130 s, and the younger burst is ambiguous. Likewise, bursty noise is redrawn until the history has three earlier bursts, and an overload until requests really queue.

**The first injected suite seemed to show that 0.4.0 misses 45% of failing requests.** The suite counted requests beyond the current window when it chose
a busy service. Its rate went from 80% to 92% with that fixed.

## Limits

Held-out families share the simulator and the author with the open ones, so they test new kinds of fault, not new kinds of telemetry. The time to detection is not reported.
Services beyond the first 20 are in separate call graphs with little traffic.
