# Reusing the work of PromQL

## Problem

Each refresh evaluated all samples again, for each user. A repeated graph of 13 months took 40 times the CPU time of VictoriaMetrics, and a listing of metric names 26 to 86 times.
Results had to stay those of one evaluation, also with late data, erasures, expiry and pins.

## Results of requests

| Option | Assessment |
|---|---|
| Always evaluate fixed slices of time, and cache each | Repeatable, but not the results of 0.6.0: collisions, the order of series and annotations follow from the whole range. A cold request would scan once for each slice. |
| Cache whatever is older than some minutes | Wrong after late data and erasures |
| **Key a result by its parts and log ranges, and reuse the steps outside those that differ** | Chosen. One plan gives both, and a merge costs only the steps of its times. |

Equal requests wait for one evaluation through that key. They share no error, because one for memory makes only its own request try again with compaction.

Steps are reused only where they cannot depend on the range. The order of the series changes at 256 of them, which decides `topk` and the last bit of `avg`. A compensated sum is exactly rounded in any
order, unless its addends differ by about 2^53. Two ranges can each have one stream of a label set and together a collision, so a cached graph keeps the origin of each series.

## Digests

Half of a long graph was encoding, sending and decoding samples. Digests existed for one window. They are now also cut at the bounds of all windows, for steps of an hour or more.
Merges store them by hour for counters, in one section for each block. A node joins those of a series across the blocks of a part, because a large name has only 27 minutes in each.

| CPU ms with empty caches, 54 million samples | 13-month graph | 30-day ratio |
|---|---|---|
| Samples, two runs | 2,012, 2,762 | 201, 223 |
| Digests that are cut when they are read, one run | 1,512 | 185 |
| Stored digests, three runs | 409, 482, 521 | 65, 178, 187 |

The graph reads 5.8 MB instead of 80, and what remains is mostly opening 381 objects. The sections are at most a twelfth of their blocks, and those 5.8 MB bound them at 7% for samples a minute apart.
Their cost in the merges, and the layout of the full load in `bench history`, were not measured.

- A window that starts 15 s before an hour, as with Grafana's `$__rate_interval`, reads the samples of each run with such a bound. OTLP histograms, replicas and gauges have no stored digests.
- Parts that are never merged again, such as the small days of earlier releases, gain none.
- I first left the joined digests uncached, as cheap. The repeated ratio rose from 17 to 45 and 63 ms. It takes 22 with them cached.
- A full response leaves blocks unread, and a node of 0.6.0 can answer either half. A block with some digests in a response is therefore always finished in it.

## Listings

Runs that add the same value form a class, and each round reads 16 times as many of those without a hit. Metric names fell from 136 to between 30 and 74 ms, and repeated from 171 to between 17 and 49.
Each service of that data has a name of its own, so one block for each is still read. Names by day were not built: 13 months take 175 to 258 ms with empty caches, and about 10 repeated.

## The table of reads

Three nodes beside VictoriaMetrics, VictoriaLogs and VictoriaTraces, with the same data: an hour of 200 services, 390 days, and a million series. All answers agreed within the tolerances of the comparison. The load average was
40 to 280, and times under 100 ms varied up to fourfold. Cells are ratios of CPU time, as the median and range of two or three runs of three requests. "Before" was measured earlier, by the same method. Only one size ran.

| Query | Before, cold/repeated | Cold | Repeated |
|---|---|---|---|
| Newest 100 errors | 0.11/0.10 | 0.18 (0.14–0.28) | 0.11 |
| Errors by service | 0.61/0.14 | 0.92 (0.42–1.16) | 0.30 |
| Graph of a phrase | 0.25/0.22 | 0.32 (0.28–0.42) | 0.25 |
| ID of 14 characters | 1.1/0.95 | 0.85 (0.61–1.31) | 1.4 |
| `ORD-` ID | 21/31 | 0.96 (0.94–1.11) | 1.2 |
| `attr.order.id` | 29/6.5 | **2.1** (1.3–2.4) | 1.6, at 16 ms |
| Logs of a trace | 0.61/0.57 | 0.91 (0.85–1.09) | 0.66 |
| The same in LogQL | 21/53 | **1.6** (0.9–1.9) | 1.4 |
| Trace by ID | 0.32/0.92 | 0.63 (0.60–0.64) | 1.7, at 42 ms |
| Slow traces by attribute | 0.60/0.84 | 0.59 (0.53–0.67) | 0.93 |
| p99 by route | 0.10/0.01 | 0.08 (0.08–0.11) | 0.02 |
| Services page | 0.18/0.13 | 0.21 (0.16–0.26) | 0.11 |
| `histogram_quantile` | 0.52/0.83 | 0.53 (0.43–0.53) | 0.34 |
| `topk` | 0.63/0.48 | 0.78 (0.41–0.87) | 0.42 |
| Metric names | 28/99 | **7** (6.3–8.1) | 13, at 22 ms |
| Dashboard of 10 users | 0.40/0.70 | 0.11 (0.10–0.11) | 0.05 |
| 30-day ratio | 1.7/0.98 | 1.1 (0.66–1.15) | 0.74, in one run |
| 13-month graph | 2.3/42 | 0.46 (0.40–0.47) | 0.37 |
| Trace by ID in 13 months | 0.13/0.21 | 0.11 (0.08–0.26) | 0.42 |
| ID of 14 characters in 13 months | 2.0/1.4 | 0.63 (0.61–1.08) | 1.5, at 21 ms |
| `ORD-` ID in 13 months | 29/21 | 1.0 (0.41–2.0) | 3.1, at 36 ms |
| One pod among a million series | 2.5/8.5 | **2.5** (1.4–3.7) | 6, at 30 ms |
| Redundant pair | 0.68/0.81 | 0.69 (0.66–0.72) | 0.88 |

**Both targets are missed.** Four cold queries are above 1.5, each at 30 to 90 ms, and the median is 0.7 instead of 0.5. Each repeated one is within 1.5 or under 50 ms.
The two searches pay for the false positives of the token filter. Nothing was tried for one pod, whose part has no index by instance.
