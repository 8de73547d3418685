# Accuracy on an independent generator

The engine was tuned on `internal/loadgen`, so its figures there say little about other fleets. `bench/holdout` is a second generator and
scorer. A model wrote it from the API contract, before reading the engine or the load generator, and the expected causes are model-labelled.
It sends OTLP to a 3-node `epochstore dev`. The variations (`-variation-rate 0.25`) were added after reading the engine, to test its assumptions.

Top-1 needs the service, the kind and the attribute; two faults must take the first two ranks. Windows follow the clock, so their alignment to
10 s cells, and a few marginal cases, change between runs of one seed. `-reuse-run` scores the same data again.

## First and final scores

| Data | Engine | Top-1 | Top-3 | Controls: `no_anomaly` | Controls: a cause |
|---|---|---|---|---|---|
| Plain, seed 1 | Untouched (8510f0a) | 187/190 | 187 | 17/20 | 0 |
| Plain, new seeds 5001 and 6001 | Changes 1 to 13 | 206/209 | 206 | 95/100 | 0 |
| Plain, seed 5001 again, so no longer new | All changes | 208/209 | 208 | | |
| Variations, new seed 7001 | Untouched | 252/304 | 255 | 25/32 | 4 |
| Variations, new seed 7001 | Changes 1 to 13 | 279/304 | 281 | 28/32 | 1 |
| Variations, new seed 8001 | Changes 1 to 13 | | | 87/100 | 2 |

In the first run every scenario scored 10/10, except `crash` (7) and `control_release` (7, the others `inconclusive`). All evidence replayed
exactly. In the plain run with 206, the misses were two `host` cases at 2 and 3 requests a second and one blamed harmless release (change 14).

| Variations, seed 7001: top-1 of 16 | Untouched | Changes 1 to 13 |
|---|---|---|
| `canary_release` | 12 | 12 |
| `full_release` | 16 | 13 |
| `host` | 14 | 14 |
| `zone` | 15 | 15 |
| `attribute` | 12 | 13 |
| `dependency_peer` | 15 | 16 |
| `dependency_address` | 14 | 16 |
| `dependency_database` | 16 | 16 |
| `cpu` | 11 | 15 |
| `memory` | 12 | 15 |
| `pool` | 12 | 16 |
| `traffic` | 15 | 16 |
| `crash` | 9 | 15 |
| `service` | 12 | 15 |
| `logs_only` | 14 | 15 |
| `metrics_only` | 12 | 14 |
| `two_faults` | 13 | 14 |
| `harmless_release` | 14 | 15 |
| `late_signal` | 14 | 14 |
| `control` | 14 | 16 |
| `control_release` | 11 | 12 |

## Each change's own gain

Each step was scored on the stored data that showed the miss. Each has a test in `internal/investigate/confounders_test.go`.

| | Change | Gain |
|---|---|---|
| 1 | A version that only differs from a distant baseline is dated from the time before the window. | 268 to 282 of 304, net of 2 real releases lost |
| 2 | A new instance is compared with its host's usual speed. | 282 to 283; one harmless release less |
| 3 | A failed call without a peer or a handler goes to the silent callee, and is no additional traffic. | 283 to 284; plain 187 to 189 |
| 4 | Retries of a caller without client spans are no surge and no latency of its own. | None; only its test |
| 5 | A baseline trend is extrapolated across a long gap only if its slope recurs. | None; only its test |
| 6 | The lagging sources of replaced hosts do not block a release that shows in logs. | 284 to 285 |
| 7 | A large, ongoing rise of a gauge needs two cells instead of three. | 285 to 287 |
| 8 | A key that resembles an operation's, such as `event.type`, can be a cause. | None; only its test |
| 9 | Less than 2.4 times the traffic of a distant baseline, without a step, is daily variation. | 302 to 316 of 342 |
| 10 | A callee without metrics whose spans and logs stop has crashed. | 316 to 319 |
| 11 | Warnings that end with a rollout, and one host's throughput, are no cause. | Controls with a cause: 3 to 1 of 80 |
| 12, 13 | Counters are joined across shared sources. A rise of a pool by less than 10 needs a symptom. | Controls with a cause: 4 to 1 of 100 plain, 10 to 6 with variations |
| 14 | Calls that precede a dependency's fault are no control group for a release. | The harmless release at seed 5008 |

`bench/accuracy` did not move: recordings 34 and 35 of 36 and small fleets 196 of 209 (seed 250000), before the first change and after the last.
Its standard-size and onset figures in the docs were measured after change 11.

## Failures and what remains

- Changes 4 and 5 were wrong guesses about the misses that prompted them. Those were spans without a kind, which still miss, and change 7.
- Change 7 first applied at any strength and gave a control a cause. It now needs strength 2.
- Change 1 has a price: `full_release` with variations fell from 16 to 13. If most services have a new version and the rollout is not seen, the
  cause is reported as `service`. A wrongly blamed release is the worse error.
- Change 12 was a defect that 20 controls had not shown. It took 100.
- The `inconclusive` controls that were examined all send no headers. Sparse logs end before the window does, replaced hosts never close, or one
  batch with two hosts leaves a shared source behind.
- Many remaining misses have about a dozen bad requests or fewer. Lower thresholds were not tried, because small controls already give 2 or 3
  false causes in 102.

With the stricter rules of evidence after 0.3.0, `bench/holdout -seed 20001 -cases 11` fell from 206 to 205 of 209; it varies by 1 or 2 between runs.
The Cloud-OpsBench causes among the first three fell from 24 to 23 of 27, when metrics got the failure thresholds of spans.
