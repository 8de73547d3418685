# Distinct series stay apart, and redundant Prometheus servers count once

Both are decided when data is read. Ingest, batch digests and stored rows are unchanged.

## Series that differ only in their scope or resource

PromQL gave an OTLP series only the promoted resource attributes. Two libraries with one counter name, or two databases of one
PostgreSQL server, became one series: a sum of 42 read 30, and one of 23 read 20.

| Option | Why not, or cost |
|---|---|
| Always add `otel_scope_name` and all resource attributes | `a / b` across two libraries stops matching. Each release starts new series, so a sum of gauges doubles for 5 minutes. |
| Promote all but a list of descriptive namespaces | The same for `team` or `release`, and it still merges what differs in a listed attribute. |
| **Add a label if a query names it, or if concurrent series collide without it** | Chosen. The labels of a result depend on its range and data. |

Only the third was built. "Concurrent" first meant overlapping time ranges, which a rollback also has. It now means samples within a second,
or alternating ones. Two lone samples show neither; splitting them always broke the differential test against Prometheus across a release, so
they are split unless they differ only in a version. Splitting listings, which have no times, gave 295 series for Prometheus's 152, and was dropped.

The series index had no scopes. They follow its origins, where release 0.4.0 ignores them. For an older part, a query reads the origin column of the matching blocks.

## Pairs of Prometheus servers

A pair doubled every sum, and the stop of one server was reported as halved traffic.

| Option | Why not |
|---|---|
| Elect a server at ingest, as Mimir does | It drops acknowledged samples, loses the failover time, and needs a label that names the pair. Shards of one Prometheus would hide each other. |
| Drop the label and interleave the samples | `count_over_time` doubles, clock skew looks like counter resets, and the two servers' batches arrive out of order, which is a permanent gap in the rollups. |
| Keep a rollup per server and pick one when reading | A cell sums a service's instances, which different pairs can scrape. |
| **Prefer one server for each series, and fill its gaps** | Chosen. |

PromQL and native aggregates see all times of a series, and share `FindReplicaGaps`. A native aggregate needs a scan of those times first, because
the two copies can be on different nodes. Rollups cannot look ahead: a point counts unless the preferred server has one in the last interval plus 10 s.
A failover therefore looks like one missed scrape, and loses no increase. In 30 random histories, every cell outside the reported gaps equals that
from the rows, and healthy pairs with up to 5 s of delay cause no gap.

Cells of release 0.4.0 count both servers, which would read as halved traffic after the upgrade. Raising the rollups' format version would rebuild everything,
so only the metric cells of services with replica labels become gaps.

`replica`, Thanos's example label, is not recognized: database exporters use it for different things, and merging those would be a wrong answer.

## Cost

Three nodes on a busy machine, with 10,000 series over 10 minutes, just ingested. Each cell has the medians of three alternating runs, in milliseconds.

| Data | `sum by (…) (rate(…))`, 0.4.0 | Now | Native count, 0.4.0 | Now |
|---|---|---|---|---|
| One Prometheus | 37, 24, 15 | 42, 23, 37 | 18, 11, 7 | 19, 14, 21 |
| OTLP | 31, 21, 13 | 35, 26, 30 | 7, 6, 4 | 10, 6, 16 |
| A pair | 51, 41, 21 | 185, 134, 179 | 25, 12, 10 | 152, 91, 157 |

A pair has no usable digests, so its rate scans twice and merges all samples on the coordinator. That has not been profiled or optimized.
