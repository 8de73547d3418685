# Symptoms in metrics, and ranking without traces

## Problem

Any series that moved could become a cause. Fleet-wide top-1 was 7 of 27 on Cloud-OpsBench (Yilun Wang) and 0 of 28 on PetShop (Hardt et al.),
which have no traces, and healthy Kubernetes recordings got causes such as an exporter's queue size.

`detect/metrics` now tests only series whose [meaning](../docs/conventions.md#metrics) is harm, or a resource with a known limit.

## Ranking

Each row adds to the one above. The first three scored the detectors alone, the others the whole engine. **These recordings informed the
rules, so the figures overstate the accuracy on other data.**

| Change | Cloud-OpsBench, of 27 | PetShop, of 28 |
|---|---|---|
| Logarithm of the ratio × logarithm of the affected requests; half for harm that was already present | 17 | 14 |
| Latency by its ratio alone, averaged over the quantiles. Weighing it by requests favoured gateways. | 22 | 13 |
| The mean instead of the quantiles, where there is one; a stricter test of "already present" | 22 | 14 |
| In the engine, which adds up a service's kinds of symptoms | 20 | 11 |
| Failures during a tenfold slowdown count as timeouts. A service without known calls counts three quarters if another has a local fault, three times its failures or an earlier onset. | 23 | 14 |
| The same for three times the total added latency (top-3 on PetShop rose from 20 to 24) | 23 | 14 |

Failures and latency need different measures. A small caller often has a higher share of failures than their origin, but seldom more of them.
A caller's latency ratio is diluted by its own time.

None of PetShop's 8 latency faults is ranked first. In 5, a table and its caller gain the same time on the same requests. In 3 other cases,
three recordings of one function have nearly identical series. Only a call graph can separate those.

## False causes

| Seen | Rule |
|---|---|
| A burst of Redis handshake errors in a rolling restart | A failure counter needs 30 failures, in two thirds of its cells, and 1% of the requests |
| A client latency of 28 s in an idle service, with no peer. Such series led 9 of 36 Nezha cases. | Calls to an unnamed callee are provisional |
| 15 s of CPU above the limit | Saturation alone must last 30 s |
| A node's disk going from 55% to 75% in 2 minutes | Growth of disk use is projected only from 80% |
| Two low points of a bursty request count | Lost throughput needs three cells, below half of the baseline's second percentile |

Projecting memory growth over at least 2 minutes raised the simulated leaks from 28 to 38 of 40. The second simulator expected causes for memory
and CPU that had neither a limit nor any harm. Those are observations now, so it was changed to send its limits.

## Evidence

The query API has no increase, so the evidence for a counter lists each stream with its extremes, and the figure is computed from those rows.
Sums per minute would be shorter, but are wrong whenever a process starts or stops.

## Cost

`BenchmarkFindSymptomsOfHealthyService` (24 series, 120 cells) fell from 174 µs to about 80 µs, and from 77 KB to 9 KB, by reusing the storage of series,
computing the exposure once and skipping usages without a limit. These are single runs on a shared machine.
