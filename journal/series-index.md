# Finding the series of a metric

## Problem

With empty caches, PromQL took up to 4 times as long as VictoriaMetrics and a label listing 20 times. Ten minutes of the simulated fleet are
18 million rows in 293 blocks. To find the 4% of one metric, every request expanded the origin and series of each row, decoded whole value
columns, and sent the samples as varints, 5 bytes of each for its time.

## Options

| Option | Outcome |
|---|---|
| Metric names per block in the part's index | Not built. Every block has every metric, because rows are sorted by host, so it prunes nothing. |
| Sorting rows by metric | Not built. Series would no longer share their times with their neighbours, and merges rely on the order by origin. |
| Postings from each label value to series | Not built. Labels come from a translation that belongs to PromQL and can change. A part has 600 resources and a few thousand series but 300,000 pairs, so matching each side is enough. |
| A section that maps each schema to its runs | Chosen. [The format](../docs/formats/part.md#series-index) describes it. |

A schema is a descriptor *and* its attribute keys. One of its series then tells which labels all of them have, so a selector can reject the
schema, or a listing can skip its series, without decompressing them.

## Steps

All figures are from a shared machine with load averages of 20 to 60. "In process" is CPU ms per request on one 10-minute part, without RPC.

| Commit | Change | Gain |
|---|---|---|
| 8327d30 | The index; skipping the frames of other series; local reads into reused memory; samples sent as frames | With empty caches on a cluster, the values of `host_name` went from 220 to 21 ms. Speedups of queries went from 0.24-2.4 to 2.3-8.6 (one run). |
| e1c7050 | Repeated times are stored once; a listing without matchers reads resources and series but no runs; parse caches grow | The zstd page of times had been 44% of the page faults of a first query, and the slot tables 10%. A first query of one service went from about 3,000 page faults to 450-2,000, and a first listing from 1,400 to 175-1,000. |
| b84df79 | A node translates only the labels that a request names, without a cache | First listing: 7.5 / 15.7 / 13.1 / 15.7 / 14.4 ms before and 10.9 / 8.5 / 7.8 / 8.0 / 8.5 after. |
| 84ff40e | An equality matcher reads a resource only up to its attribute | One service, in process with empty caches: 7.3 / 7.0 / 7.2 to 5.6 / 5.8 / 5.7. |

I expected decoding to dominate a first query. After the first step it was page faults, of several microseconds each in this virtual machine:
every buffer that a fresh process touches costs more than filling it.

## Memtables

Every query that ends now reads up to 30 s of rows in log order. The first design gave them no index, and a listing then took 17 ms against
the peer's 1 to 2.5. CPU ms in process, on 900,000 rows in 10 memtables:

| Design | One service | Fleet `rate` | Values of `host_name` | Values of a point attribute |
|---|---|---|---|---|
| Each request classifies the series by schema and reads every row's code (a664f6e) | 10.8 | 37.6 | 16.2 | 22.7 |
| A lazy index from schema to spans, shared by requests | 6.0 | 31.6 | 7.6 | 3.8 |
| The same, with the origin in each span (e1e30ee) | | | 3.9 | |

To compare with the peer, `bench reads` ran without its compaction and restarts, with `tiers.merge_delay: 1h` and a
`cluster.flush_interval` of 1 hour (memtables) or 1 s (unmerged flushes). Warm speedups:

| | Memtables, 9640243 | Memtables, e1e30ee, two runs | Flushes, 9640243 | Flushes, 84ff40e |
|---|---|---|---|---|
| `rate`, one service | 0.33 | 1.08 / 0.77 | 0.80 | 1.38 |
| `rate`, all services | 1.05 | 2.60 / 3.07 | 0.88 | 2.65 |
| Quantile, one service | 0.54 | 1.59 / 1.40 | 1.04 | 1.69 |
| Quantile, all services | 2.69 | 5.31 / 5.25 | 2.20 | 4.26 |
| Values of `host_name` | 0.10 | 0.76 / 0.53 | 0.71 | 0.70 |
| Values of a point attribute | 0.03 | 0.25 / 0.15 | 0.20 | 0.08 |

## Cost

`BenchmarkCorpus` on 10 minutes of `otlpcorpus`, with and without the index and the Repeats layout, twice each:

| | Without | With | Churn, without | Churn, with |
|---|---|---|---|---|
| Merged bytes per sample | 1.360 | 1.356 | 1.621 | 1.710 |
| Flushed bytes per sample | 3.83 | 3.93 | 4.23 | 4.51 |
| Flush, CPU ns per sample | 213 / 191 | 248 / 208 | 289 / 278 | 324 / 330 |
| Merge, CPU ns per sample | 174 / 119 | 170 / 159 | 195 / 198 | 170 / 242 |

The index repeats each distinct series of a part. That is 0.006 bytes per sample where hosts share their series, but 0.09 with churn, which
already missed the target of 1.5.

## What went wrong

The cached result of a part's index was keyed by part, selector and time, like that of a block. A block has one tenant, but a flushed part
has several, so two tenants with equal time bounds could get each other's listing. It was found by reading the code before any release
(b84df79). The first regression test passed without the fix, because its flush happened to put the tenants in different parts.

A counter in batches that mix hosts was suspected of splitting into one series per shared source. It does not, because a source has no label;
`TestCountersInBatchesThatMixHostsStayOneSeries` now checks that in memtables, flushed parts and merged parts.

## What remains

- A warm listing is one RPC, and the peer's is none. A cache on the coordinator would tie at best, and only for ranges without new data.
- `service_name` cannot prune parts as `job` does, because a point attribute overrides it. With 6,000 hosts instead of 600, a first query of one
  service took 49 ms instead of 11 (before b84df79 and 84ff40e), and a warm one 3.8 instead of 3.6.
- Parts of version 1 get an index only when a merge rewrites them. On one minute of such parts, 19 of 20 requests returned the same bytes as
  with 9640243, and an `avg` differed in its last digit.
