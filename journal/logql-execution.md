# Executing LogQL and trace search

## Problem

The query engine's filters and aggregates cannot express `| json | status >= 500`, a negative line filter, or a Jaeger tag that can be
on either the span or its resource. Results must also be the same bytes on every node under a snapshot.

## Options

| Option | Verdict |
|---|---|
| Translate simple queries to native aggregates, and evaluate the rest on the coordinator | Two implementations that must agree. The common `\| json` case would ship every body to one goroutine. |
| Add LogQL's stages to the query kernel | Loki's label rules would spread into the native API. |
| **Let a scan run a registered function on each block, where it lies** | One implementation. Only a block's first lines or partial aggregates travel. |

The options were not timed against each other. Service matchers, positive line filters and trace IDs still become native filters, because
those use the indexes and the template search. The cost of the choice is that LogQL has no cache of partial results.

A pipeline can drop rows, so the engine's limit does not give enough lines. The scan takes batches in time order that grow
16-fold until it has them. Trace search uses the same loop.

## Vector operators

Outside its range aggregations, a metric query is PromQL. Each range aggregation is replaced by a metric name of the same length, and
Prometheus's parser and engine do the rest, on step indexes instead of times. That reuses the work that made PromQL results
reproducible, and avoids a second implementation of vector matching.

## Reproducible sums

A node aggregates by series and by the range of steps whose windows contain a line, with exact sums. Windows are merged from those. The tests
compare the response bytes across random divisions of the rows into blocks, and across nodes and compaction on a cluster.

## Tail

A cursor that advances with time loses the lines of a source that lags by 40 s, which is the normal case in an incident. A tail instead
lists the newest 2,000 lines of each epoch and sends the difference from its previous listing.

## Filters of stored labels

Among Grafana's usual requests, the worst listed the newest errors of all services: it rebuilt the body and labels of every line
before the filter. Such filters now select rows in the query engine. A pipeline that reads neither text nor time runs once per
distinct row of a block. CPU-ms with empty caches, on 5 minutes of the simulated fleet and a busy machine, alternating:

| Request | 0.2.0 | Now |
|---|---|---|
| Newest 1,000 errors (the row filter) | 7,436 / 8,856 / 8,558 | 564 / 656 / 520 |
| Volume, all services (distinct rows) | 832 / 960 / 980 | 458 / 428 / 342 |
| Volume, one service | 72 / 90 / 78 | 44 / 48 / 38 |
| Error rate | 404 / 488 / 506 | 286 / 302 / 254 |
| Quantile of a logfmt field, one service | 1,194 / 1,298 / 1,294 | 1,320 / 1,442 / 1,126 |
| Newest 100 through `/api/v1/query` | 98 / 122 / 86 | 140 / 132 / 102 |
| PromQL rate, all services | 52 / 64 / 58 | 94 / 76 / 62 |
| PromQL quantile, all services | 108 / 122 / 140 | 142 / 126 / 114 |
| Trace search | 110 / 116 / 112 | 130 / 132 / 90 |

The ranges of the last five overlap. Parsers are now the worst gap: logfmt takes 40% of its query.
