# The cost of coverage

## Problem

Every fleet-wide request encoded, decoded and sorted 12,000 entries. Every new epoch copied and indexed each shard's stream table. With 50,000 short-lived
pods, coverage was 55% of the CPU time of 200 investigations.

## Options

| Option | Outcome |
|---|---|
| Judge only every tenth epoch, in the background | Not built. A snapshot would not show the closure that its commit token names, and an idle cluster would pay. |
| One mutable state per partition | Not built. Requests arrive for epochs out of order. |
| **An append-only log of encoded changes per shard** | The changes between any two cuts are a slice of it. A closure, a new declaring stream or a spill rebuilds that shard's log. |
| **Per epoch, two minima per service and signal, and the overdue origins** | A fleet-wide answer has the overdue signals and at most 256 others. The engine asks again for the services that it examines. |

## Measurements

`BenchmarkCoverageRound` with 200 requests over three new epochs, CPU-ms per request, alternating on an idle machine. The two changes were timed only together.

| | `b97d4dc`, warm | `cbc0eaa`, warm | `b97d4dc`, cold | `cbc0eaa`, cold |
|---|---|---|---|---|
| Agents | 6.6 / 6.1 / 5.2 | 1.9 / 2.0 / 2.3 | 11.2 / 11.5 / 8.3 | 5.4 / 5.6 / 5.8 |
| A sixth silent | 9.9 / 10.8 / 7.7 | 9.6 / 6.5 / 6.1 | 15.0 / 15.5 / 10.6 | 12.0 / 9.6 / 10.2 |
| Gateways | 4.9 / 4.9 / 4.1 | 3.9 / 2.5 / 2.2 | 8.3 / 7.8 / 6.5 | 8.7 / 6.0 / 5.1 |
| Gateways and pod churn | 5.0 / 5.3 / 5.3 | 3.6 / 2.9 / 3.0 | 8.8 / 9.8 / 9.0 | 8.5 / 6.4 / 6.6 |

A cold round with agents moves 2.7 MB per node instead of 1.1, because the log has each batch and not each source. On a running cluster with the pod churn,
coverage fell to 12% of the CPU time (one profile).

## What remains

A new epoch still costs 75 to 160 ms in all, because every origin is judged again: the rules depend on the time. Concurrent epochs each derive their own view.
A deadline per origin would limit the judging to those that changed or became due.
