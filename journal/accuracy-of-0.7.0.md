# The accuracy of 0.7.0 against 0.6.0

The standing analysis must not lose right answers, or add false causes beyond the noise. **It meets that on the held-out suites and the public recordings. It misses it on `fleet` and `null`.**
Neither regression is fixed.

## Method

Each build ran its own `bench/accuracy`: 0.6.0 is ce2f2be7, and 0.7.0 is 704d198e. The seeds were fresh, and the results were joined by case ID. The labels of all pairs are equal
where the result files have them; those of held-out cases are omitted there. All but the public recordings are model-labelled.

    go run ./bench/accuracy -suite heldout-faults,heldout-triggers,heldout-null -seed 780001 -seeds 16 -output old.jsonl   # at ce2f2be7
    go run ./bench/accuracy -suite heldout-faults,heldout-triggers,heldout-null -seed 780001 -seeds 16 -baseline old.jsonl
    go run ./bench/accuracy -suite recorded,fleet -data DIRECTORY

0.7.0 first runs the standing analysis in every case, whatever the size of the fleet. The p-values are of a two-sided sign test on the pairs that differ.

## Right answers

| Suite | Seeds | Faults | Top-1: 0.6.0 | 0.7.0 | Lost | Gained | Mechanism: 0.6.0 | 0.7.0 |
|---|---|---|---|---|---|---|---|---|
| `heldout-faults` | 16 | 160 | 142 | 142 | 1 | 1 | 125 | 125 |
| `heldout-triggers` | 16 | 352 | 324 | 327 | 2 | 5 | 308 | 310 |
| `families` | 2 | 88 | 81 | 82 | 0 | 1 | 77 | 79 |
| `triggers` | 2 | 66 | 57 | 59 | 0 | 2 | 53 | 55 |
| `cluster` | 2 | 36 | 35 | 35 | 0 | 0 | 35 | 35 |
| `sources` | 2 | 28 | 25 | 27 | 0 | 2 | 22 | 24 |
| `recorded` | | 111 | 99 | 99 | 0 | 0 | | |
| `fleet` | | 84 | 82 | **78** | 4 | 0 | 82 | **78** |

The generated suites gain 11 and lose 3 (p = 0.06). On the held-out suites, right onsets go from 431 to 427 of 451 (6 lost, 2 gained, p = 0.29), and further causes without a true location from 35 to 40.
All evidence of 0.7.0 replayed exactly.

## Healthy cases with a cause

| Suite | Seeds | Cases | 0.6.0 | 0.7.0 | Added | Removed |
|---|---|---|---|---|---|---|
| `heldout-null` | 16 | 176 | 3 | 3 | 0 | 0 |
| `null` | 8 | 352 | 9 | **14** | 5 | 0 |
| `null`, from seed 780009, with 23fc6056 | 6 | 264 | 6 | **8** | 2 | 0 |
| `large`, 400 services | 8 | 8 | 0 | 0 | 0 | 0 |
| `cluster`, `sources` | 2 | 16 | 0 | 0 | 0 | 0 |
| `recorded`, `fleet` | | 52 | 0 | 0 | 0 | 0 |

`null` rises from 15 to 22 of 616, or from 2.4% to 3.6% (p = 0.016). Its second run was decided after the first was seen, so that p-value is optimistic. The counts of `inconclusive` are equal in all these healthy suites of generated cases.

## The regressions

`-case ID` prints each. The table has what the reports show; the causes in the engine were not diagnosed.

| Case | 0.6.0 | 0.7.0 |
|---|---|---|
| `fleet/card_declines/regressions-60s-gateway`, `-tenant` | `payments`, 0.98 | A projection blames its caller `gateway`, 0.55 |
| `fleet/memory_leak/regressions-120s-gateway`, `-tenant` | `checkout`, 0.90 | A search ranks `payments-db`, 0.14, above `checkout`, 0.31 |
| `null/chronic_failures/780005` | `no_anomaly` | A projection, 0.81 |
| `null/rolling_restart/780006` | `no_anomaly` | A projection, 0.94 |
| `null/short_recording/780004` | `no_anomaly` | A projection, 0.73 |
| `null/harmless_release/780003` | `no_anomaly` | A search, 0.87 |
| `null/reworded_logs/780004` | `no_anomaly` | A projection blames a harmless canary's log line, 0.91 |
| `null/gc_pauses/780010`, `null/sale/780014` | No cause | A cause; the reports were not read |

The first four `null` cases date their fault before the end of the request's baseline, and compare it with the time before that onset. That comparison is the first thing to examine.
The four `fleet` cases are two recordings, each asked twice.

## The last change of the engine

23fc6056 follows a fault that moves. It has the same top-1, mechanism and false causes as 704d198e in each case of `recorded`, `fleet` and the first 8 seeds of the held-out suites.
It has one more further cause in `recorded`, and one fewer right onset in `heldout-triggers`.

## Not measured

Healthy fleets of 4,000 services, `loadgen`, `late`, `ambiguous`, `invariance`, and answers through a cluster. Eight fleets of 400 services say little about a rate of 2%.
