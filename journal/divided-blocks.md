# Blocks divided by time and by metric name

## Problem

The rows of a service were sorted by host, and then cut into blocks. Every block therefore had all times and all metric names, so the newest 100 lines,
or one metric, read all of them. The target is a quarter of 0.4.0's bytes read, for at most 5% more stored bytes.

## Options

| Option | Verdict |
|---|---|
| Sort metrics by name before origin, in a new format version | Not built. Every reader, the series index and the merge assume the order within a block, and a block with all names is still read whole. |
| Blocks of one name range and several services | Not built. Blocks would no longer be sorted by service, and reading one service would cost several times more. |
| **Assign the rows of a large service to ranges of time or name, and keep the order within each block** | Chosen. It needs no format or cluster version, because 0.4.0 already accepts any order among the blocks of a service. |

The ranges come from a histogram of the keys and one stable counting sort of the sort order, so columns are still permuted only once.
Flushes of metrics are not divided, because the first merge joins their series origin by origin. Later merges take their inputs in name order.

## Measurements

`BenchmarkCorpus`, 90 s of the fleet at scale 0.005 in 20 shards:

| Least rows of a range | Bytes per merged record | Before |
|---|---|---|
| Metrics, 8,192 | 2.097 | 1.915 |
| **Metrics, 16,384** | 1.972 | 1.915 |
| **Logs, 8,192** | 50.53 | 50.08 |
| **Spans, 24,576** | 39.15; no service was large enough | 39.15 |

With 8,192 points, the Parquet footer, the origins and the times each grew by about 0.06 bytes a point.

Bytes that three nodes read with empty caches, from 0.5 GB of compacted logs and metrics of 40 services, at 7b8c6d35 and before any change of the readers. One run each:

| MB | 0.4.0 | Divided | Ratio |
|---|---|---|---|
| `sum` of one metric, five names | 17.1 to 18.1 | 2.6, 2.7, 2.9, 4.7, 7.8 | 0.15 to 0.43 |
| The count of a histogram | 4.1 | 1.8 | 0.45 |
| The newest 100 lines of one service, mean | 5.4 | 2.5 | 0.45 |
| The newest 100 lines of all services | 70 | 66 | 0.94 |
| The newest 100 lines with a common JSON field | 406 | 150 | 0.37 |
| Stored | 500 | 509 | 1.02 |

The layout alone misses the target for logs. The newest lines of a fleet are in the last block of every service, and one line needs whole chunks.
A service with fewer than twice the least rows in a part gains nothing.
