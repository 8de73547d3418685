# PromQL: repeatable results and speed

## Repeatable results

Prometheus's engine returns the output of binary operators, most functions and `histogram_quantile` in map order. That order decides the
ties of `topk`, the members of `limitk` and the rounding of `stddev`, so two runs on equal data can differ. Sorting the final result does
not help.

Forking the engine was the alternative. Instead, the input of each order-dependent aggregation is evaluated as its own query, sorted, and
replaced by a selector of the result. The same mechanism evaluates range functions on up to 16 partitions, whose number depends only on
the series count. All 23,000 or so queries that `promqltest` issues are compared with the unmodified engine.

## Speed

Six minutes of `otlpcorpus` (300,000 series), compacted, on five nodes of one machine, against VictoriaMetrics v1.151.0 with its result
cache off. Range queries have 17 steps and a window that moves between requests. Each cell is the median wall ms and the mean CPU ms of all
processes over 7 requests. The machine's 32 vCPUs had load averages of 25, 54, 81 and 84, so CPU is the steadier figure. In columns A and B
CPU includes each listing's first, uncached request, and column B follows a restart.

| Query | A: engine only | B: streaming, pushdown | C: no locks, ordered `Take` | D: run table | VictoriaMetrics, with D |
|---|---|---|---|---|---|
| `rate`, one host | 18 / 76 | 8 / 44 | 13 / 27 | 6 / 20 | 2.8 / 2.9 |
| `sum(rate)`, one service | 33 / 107 | 11 / 66 | 17 / 37 | 10 / 26 | 9 / 17 |
| `histogram_quantile`, one service | 49 / 133 | 14 / 67 | 25 / 49 | 13 / 34 | 19 / 29 |
| `sum by (rate)`, fleet | 235 / 614 | 78 / 613 | 107 / 246 | 61 / 179 | 63 / 170 |
| `histogram_quantile`, fleet | 340 / 851 | 80 / 727 | 87 / 210 | 68 / 214 | 153 / 399 |
| The same, instant | 253 / 550 | 75 / 541 | 55 / 143 | 52 / 141 | 134 / 349 |
| Metric names | 144 / 300 | 3.9 / 51 | 3.4 / 1.4 | 2.6 / 4.3 | 2.0 / 1.4 |
| Values of `host_name` | 118 / 194 | 2.5 / 5.7 | 3.1 / 7.1 | 3.5 / 2.9 | 2.9 / 1.4 |

- **A.** I expected partitioning alone to be enough. It was 1.4 to 8 times slower than the peer, and 30 to 50 times on listings. The engine
  took 73% of the coordinator's CPU, mostly to build, sort and copy labels and results of series that the next operator sums away.
- **B.** `sum by (…) (rate|increase|irate(…))` streams each window through the engine's own function into its group, and falls back at a
  native histogram or a start time. Labels are built lazily, because an additive hash identifies a series. Nodes select runs of a series
  rather than rows, send only the needed columns, and reduce listings to strings that are cached per part block.
- **C.** The read lock of the parse cache was 17% of the one-host query: all goroutines ask for the same few series. It became a table of
  atomic pointers. `Take` allocated a map of all source rows for sparse columns (25% of the fleet `rate`), and now intersects ascending rows.
  The buckets of one histogram became adjacent in hash order, since they read the same rows.
- **D.** A cached table of each run's origin and series replaced strided reads of the full columns.

`go run ./bench reads --signals metrics --durations 1m` then gave these speedups over its peer, with empty and warm caches, at a load
average of 63: `rate` of one service 0.47 and 1.30, of all 0.79 and 1.72; quantile of one service 0.62 and 1.68, of all 1.30 and 2.09; label
values 0.15 and 0.94. Listing one pair per class of origin and series came just before that run; an earlier one had 0.03 and 0.01.

## Streaming, second round

With the [series index](series-index.md) in place, the coordinator dominated: 33% of a fleet-wide query was in the engine's rate function and
the sums around it, and anything but `sum by (rate)` still went through the engine. CPU ms per request in one process, on 10 minutes of
300,000 series with warm caches, at a load average of about 40:

| Query | Before (8327d30) | After (18e4937) |
|---|---|---|
| `sum by (rate)`, one service | 5.2 | 3.1 |
| `sum by (rate)`, fleet | 81 | 24 |
| `histogram_quantile`, fleet | 297 | 69 |
| `rate`, fleet, no aggregation | 282 | 82 |
| `avg by (avg_over_time)`, fleet | 352 | 84 |
| `max by (gauge)`, fleet | 139 | 27 |
| `sum without (rate)`, fleet | 364 | 42 |

Four changes came together, so they have only this joint gain.

- `rate` and `increase` have their own kernel, with the engine's operations in the engine's order. Everything that depends only on the
  sample times is computed once for the series of a host, which the hash order now keeps adjacent. Other functions still call the engine's.
- Six aggregations stream, with `by` or `without`, also over a bare selector.
- `histogram_quantile` parses `le` and groups the buckets once, not at every step.
- A result that is the whole range query no longer passes through the engine.

Later, one at a time: grouping chunks into series ran on one goroutine and was about a third of the latency of a warm fleet quantile
(67d15b1; 35 ms before and 22 ms after, on a machine whose load changed meanwhile). Parallel sorting and JSON encoding took a 19 MB response
from 159 / 151 to 67 / 60 ms, and a listing of 12,600 series from 54 / 59 to 36 / 30 ms (1f2c02b).

**Not built: evaluation on the nodes with the data.** It is exact only where one node has every sample of a series in the range. Parts are
cut by time, and batches that mix hosts spread a series over all shards, so the coordinator would need a second round to find out.

**Not built: a cache of results.** The peer answers a repeated query of old data in 2 ms from one. An exact key has to name the parts and
log ranges in range, and for a dashboard that ends now those change with every epoch.

### What went wrong

- `avg` differs from the engine in its last bit when a group spans partitions, because the engine divides the sum and its compensation
  separately. One partition would be exact but serial. The engine's own last bit depends on the order of its input, so the comparison
  rounds averages.
- A test of expressions *around* streamed ones found two differences that the suite's 23,000 queries had not. `start_timestamp(sum(x))`
  returned zeros, because its argument had become a selector. Series that differ only in `__type__` were summed across partitions, where the
  engine reports equal label sets. By its code, the first round had the same two faults for the forms that it replaced.
