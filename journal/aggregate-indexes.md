# Aggregates with their own windows

The aggregations of 200 investigations took 358 CPU-s through `/api/v1/query` and PromQL, and 25 in ClickHouse with rollups.
The targets were 12, and 0.31 for a log count by merchant. **Both are missed.** Partial results were cached by minute, filter
and part, so every scope and window scanned its rows again.

## Options

| Option | Outcome |
|---|---|
| Plan onto the rollups | Not built. They have 2 duration bins per octave where a quantile needs 64, no log attributes, and few metrics. They still answer plain counts. |
| Store cells of 10 s for these groupings | Not built. It costs ingest time and serves only groupings chosen in advance. A block is not in time order, so exact edges would still decode all of it. |
| Only a faster scan | By estimate 20 CPU-s at 5 ns a row, before PromQL |
| An index per query shape, built on demand | Chosen |

A block inside the range yields a cached partial result. Blocks that an end of the range divides yield an index by group and
time, with prefix sums. Neither depends on the range or the services, nor the index on the step. It is still a cache: requests must
share a shape and blocks, and it takes 12 to 28 bytes a row.

PromQL's nodes encoded every sample again for each request. For the rate of one window they now send the ends of each stretch
without a decrease. Behind gateways the runs of a series interleave, which would always have needed the fallback to samples, so
short or irregular runs send each sample. Sums of one step are exact, so both paths give the same bits.

## Each change

CPU-s of each query of 200 investigations by itself, in single runs on a busy machine. Differences below 30% are noise.

| Change | Spans | Logs | Gauges | Counters | Buckets | Trace | One count by merchant |
|---|---|---|---|---|---|---|---|
| Before | 88 | 59 | 61 | 82 | 49 | 5.1 | 1.6 |
| An index per block (ec9f300) | 19 | 6.5 | 5.6 | 13 | 48 | 5.9 | 1.4 |
| Batches of 256k rows, prefix sums, encoded histograms | 7.3 | 4.3 | 2.0 | 5.3 | | | 1.2 |
| Reused tables and columns, prefetched keys, trace IDs compared in place | 7.3 | 5.2 | 2.0 | 6.5 | | 4.8 | 0.74 |
| Digests and cached points | | | | | 17 | | |
| Decreases marked once | | | | | 13 | | |

Prefetching the index's searches has no figure of its own. Packing a task's 40 units took its round trip from 69 to 14 µs.

## What failed

- Indexing at the first request made a single count by merchant half as expensive again, so it happens at the second. One
  comparison of two windows in the same blocks still **regressed**, from 2.7 to 3.8 CPU-s. Waiting for the third request gave no
  clear gain on the simulated fleet (3.4 to 3.7 against 3.4 to 5.1), so the cause is not established.
- On the simulated fleet, which nothing had been tuned to, the mix took 154 CPU-s although its queries took 30 apart. The columns
  of first scans displaced the indexes. Aggregates no longer cache columns: 28, or 22 with four times the memory.
- ClickHouse's first span rollup was unfair. One fleet-wide read took 46 ms with `countResampleState`, 150 with `sumMap`, 71 with 48
  columns and 21 with an array, which the benchmark uses.

## Result

`bench aggregations` on a corpus of 18M samples, 2.4M spans and 9M log lines, with 8 vCPUs and 3 GiB per node. ClickHouse 26.7 ran
embedded behind an HTTP adapter, whose time is not counted. Its rollups round the windows; epochstore's answers are exact.

| CPU-s | b97d4dc, new clusters | 2c20ef5, new clusters | 2c20ef5, one cluster | ClickHouse, alternating with that |
|---|---|---|---|---|
| 200 investigations | 292 / 287 / 327 | 29 / 47 / 27 | 29 / 28 / 23 | 29 / 29 / 26 |
| One, fleet-wide | 2.0 / 2.7 / 2.8 | 4.2 / 3.8 / 3.2 | 4.2 / 2.9 / 2.8 | 0.23 / 0.19 / 0.20 |
| Count by merchant | 0.77 / 0.81 / 0.86 | 0.75 / 0.76 / 0.60 | 0.75 / 0.63 / 0.50 | 0.62 / 0.69 / 0.65 |

In the run of 47, the virtual CPUs waited 34 s for their host. What remains is flat and mostly waits for memory: of 35 CPU-s, PromQL
took about 11, index searches 4.6, trace lookups 4, result rows 3.9 and index builds 2.5. One request alone must decode the rows.
