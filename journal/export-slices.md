# Exporting records

## Problem

An export followed the cursor of the query API, one page of up to 96 MiB after the other. For 741 MB of JSON from one service it took
as long as VictoriaLogs, with 2.5 of 16 cores busy: each page passed through serial steps on the worker, the connection and the coordinator.

The benchmark also read the whole response into memory, which is client time that both stores pay. It now counts lines as they arrive.

## Changes

Ten minutes of one service as JSON lines, first request after a restart, on a shared machine.

| Version | ms | CPU-ms |
|---|---|---|
| Pages | 3,688 / 4,036 / 3,848 | 9,168 / 10,143 / 9,470 |
| Slices of time, three in flight | 2,260 / 3,155 | 10,154 / 11,714 |
| With selective decoding | 2,847 | 12,308 |
| With compressed groups, reused buffers and 8-byte JSON escaping | 1,084 / 982 / 947 | 6,101 / 6,217 / 6,015 |

**Slices.** The first phase of a listing already finds the time of the last row without reading whole rows. Slices that end there
are disjoint in time, so they need no cursor and can be read concurrently. Any number of rows can tie with the last one, so a slice
above 128 MiB falls back to pages.

**Compressed groups.** Concurrency alone gained little, against expectation. The JSON was copied into a payload, a frame, the socket
and a new buffer, with two checksums, and each connection does that serially. Workers now compress groups of 256 KiB straight from
the encoder's buffers, and the coordinator decompresses them in parallel into memory that later slices reuse. An export touches about 700 MiB
instead of 1,826.

Sending columns and producing JSON on the coordinator would also have shrunk the transfer. It would move all encoding to one node, and was not built.

**CSV and Parquet** split each record's JSON into cells. With four batches in conversion at once and without `encoding/json`, 69 MB of CSV
took 309 / 369 ms instead of 991 / 775, and the same rows as Parquet 1,018 / 788 instead of 1,341 / 1,130. Parquet's writer is still serial.

## Checks

JSON lines and CSV are byte-identical to those of the previous version, on compacted data. JSON lines are also identical from memtables and
from flushes. DuckDB 1.5.1 read Parquet exports of 235,219 log lines in 8 row groups, of 66,385 spans and of an aggregate. Row counts and
checksums of bodies, IDs, names and durations equalled those of the JSON lines.

## What remains

Blocks are sorted by host, so every slice decompresses every block that spans its times. An export of all services pays that
once for each slice of a block's time range.
