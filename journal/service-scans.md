# Scans of one service

## Problem

An investigation explains a suspect and collects evidence with about ten scans and aggregates of one service over a few minutes.
At full load those rows are in memtables and unmerged flushes. Each of the 96 shards holds 625 hosts, nearly all of different
services, and a service with 15 hosts is absent from 85% of the shards. No test at 40 services has that shape.

`BenchmarkOneService` builds 30 s of one such shard, and reads each of its services in turn with empty caches:

```sh
go test ./internal/query -run '^$' -bench OneService -benchtime 1000x -cpu 2
```

It showed that a memtable cost the same whichever service was asked for, even an absent one. A query pays that 96 times.

## Changes

Microseconds per read of one shard. One run each, on a shared machine, so differences under 30% are noise.

| Read | Before | With the index | With [selective decoding](selective-decoding.md) too |
|---|---|---|---|
| Memtable: scan spans, with all attributes | 1,714 | 591 | 503 |
| Memtable: scan logs | 3,897 | 519 | 484 |
| Memtable: mean span duration by status | 1,104 | 43 | 27 |
| Memtable: log count by severity | 2,459 | 80 | 47 |
| Memtable: maximum of some metrics | 5,421 | 128 | 118 |
| Memtable: first 5 log lines | 2,321 | 135 | 132 |
| Memtable: absent service | 674 | 20 | 17 |
| Flush: scan spans | 1,048 | 1,383 | 654 |
| Flush: scan logs | 723 | 873 | 530 |
| Flush: mean span duration by status | 76 | 76 | 45 |
| Flush: log count by severity | 110 | 94 | 74 |
| Flush: maximum of some metrics | 252 | 277 | 281 |
| Flush: first 5 log lines | 1,347 | 1,112 | 692 |
| Flush: absent service | 44 | 9 | 15 |

**An index of runs.** A batch comes from one host, so a memtable is a few thousand runs of rows with one service. The index lists each
service's runs with their times. The first query that needs a row indexes it, so ingest pays nothing. The times also let a query
of the last seconds skip the rest. In the same commit, a part's blocks are found by binary search, and sparse columns are intersected
with the selected rows by exponential search.

Building the index during appends was the alternative. It would add work to every batch, for memtables that mostly nobody reads.

**No cache entries for absent services.** With 96 log ranges and 400 flushes that lack the service, an aggregate over four minutes took
4.3 ms, nearly all of it to store empty partial results, which also evicted useful ones. Asking the indexes first brought it to
0.4 ms. Both figures are from one process, without RPC.

## What remains

- A flush's block has at least 4,096 rows of several services, and each column is one zstd frame, so a read still decompresses
  the other services' values. Smaller blocks would enlarge every flush's index and encoding time, and were not tried. The scans of a
  flush are now within 30% of those of a memtable. A listing of a few rows is 5 times as expensive.
- The coordinator still sends a task to every node that leads a shard, because a plan does not know a shard's services.
