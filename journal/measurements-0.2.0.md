# Measurements of release 0.2.0

Every run behind the figures of 7d1fcd1. Its investigation benchmark shifted one pair of windows, so it mostly measured shared caches.

## Performance

Figures at 1/100 of the target load (40 services, 600 hosts), with five nodes sharing 16 vCPUs of an AMD EPYC virtual machine.
[benchmarks.md](../docs/benchmarks.md) describes each method. `a / b / c` lists every run. The data is synthetic.

The peers are single-node VictoriaMetrics b7ef6cc3ed (August 2026), VictoriaLogs v1.26.0 and VictoriaTraces 0297391df (both July 2025). Later
releases may be faster. Each keeps one copy and acknowledges before fsync. epochstore keeps three log replicas and acknowledges after two fsyncs.

### Investigations

200 different investigations start at once under live ingest, with 15-minute windows and baselines of 950 MB in each tier.
Commit bc03120 alternated with the previous release (9640243) on a machine that ran nothing else, though its host had other tenants.

    go run ./bench investigations --warmup 30s --rounds 3 --repeats 3 --kills 1

| | Measured, ms | Target, ms | | Previous release, ms |
|---|---|---|---|---|
| p99 of 200 at once | 72, 66, 67 / 79, 73, 83 / 88, 70, 66 | 250 | Met | 105 to 166 |
| The same, as the cluster's first requests | 420 / 447 / 419 | | | 460 to 1,264 |
| The same, empty caches and cold baselines | 376, 343, 396 / 420, 347, 347 / 490, 468, 319 | 1,500 | Met | 424 to 1,120 |
| The same, while a node is killed | 520 / 832 / 527, with identical answers | 5,000 | Met | 376 to 1,216 |
| One alone, empty caches, hot data | 142, 86, 84 / 87, 94, 89 / 74, 92, 74 | 100 | Met in 8 of 9 | 78 to 412 |
| The same, fleet-wide | 132, 110, 120 / 176, 124, 136 / 134, 110, 149 | 100 | **Missed** | 152 to 597 |
| Acknowledgement p99 from the first round to the last | 10.9 / 9.1 / 8.6 | 25 | Met | 14.6 to 19.0 |
| The same, only batches in flight during a round | 22.0 / 16.0 / 16.8 | 25 | Met | 25.2 to 39.5 |

Every answer matched the injected causes. A warm round costs 0.9 to 1.1 CPU-s, or 5 ms per investigation. The requests differ but
their windows overlap, and they share work. With empty caches, one scoped investigation costs 0.5 to 0.8 CPU-s and a fleet-wide one 0.9 to 1.5.
About two fifths of the latter decode summaries, mostly those of 500 metric series for each service and minute. About a fifth decode the blocks
that contain the sampled spans.

The peers run only the aggregations of the same requests, on 5-minute windows with ingest stopped. This is one run of commit 94effde beside
VictoriaMetrics b7ef6cc3ed, VictoriaLogs v1.26.0 and VictoriaTraces 0297391df, on a shared machine (load average 25 at the start):

    go run ./bench investigations --warmup 30s --rounds 3 --repeats 1 --kills 1 --victoria-metrics F --victoria-logs F --victoria-traces F

| | ms | Peers, ms | CPU-s | Peers, CPU-s |
|---|---|---|---|---|
| p99 of 200 at once | 120, 73, 96 | 46,080 | 0.9 to 1.2 | 516 |
| The same, empty caches and cold baselines | 372 | | 2.2 | |
| One scoped request alone | 63 | 279 | 0.3 | 1.5 |

In that run the p99 with a killed node was 1,311 ms, and the acknowledgement p99 was 26 ms, or 59 ms during rounds.

#### Short windows

Below 5 minutes, answers are less accurate. Commit bc03120, one run each on the first machine, with
`--window W --warmup 30s --rounds 3 --round-interval 2s --repeats 1 --kills 0`.

| Window | p99 of 200, ms | Empty caches, cold | Alone: scoped, fleet-wide | CPU-s per warm round | Ack p99 during rounds, ms | Correct of 200, per round |
|---|---|---|---|---|---|---|
| 5 minutes | 91, 114, 90 | 544 | 48, 96 | 1.5 to 1.9 | 22 | 200 |
| 2 minutes | 88, 81, 62 | 254 | 40, 87 | 0.8 to 1.1 | 16 | 194 to 200 |
| 1 minute | 186, 150, 164 | 328 | 25, 59 | 1.9 to 2.5 | 44 | 166 to 189 |

Only the first wrong answer of each run was inspected. With 2 minutes it blamed the CPU usage of a service without an incident. With 1 minute it
began with the injected slow dependency, but did not have exactly the injected causes first.

### Ingest

Ten minutes of a corpus with 500 samples, 34 spans or 124 log lines per request, replayed at full speed. CPU is that of all nodes,
with routing, replication, fsync, flush and compaction. A histogram point counts as 15 samples. Commit 172ca20, on a machine that ran
nothing else.

    go run ./bench ingest --corpus DIRECTORY

| | CPU-s per million | Target | Floor | Bytes per record | Target | Ack p99, ms |
|---|---|---|---|---|---|---|
| Metrics | 1.73 / 1.77 / 1.73 | 1.5, **missed** | 0.25 to 0.43 | 1.22 | 1.5, met | 6 / 6 / 6 |
| Spans | 19.6 / 20.4 / 20.2 | 10, **missed** | 2.7 to 3.6 | 39.8 | 40, met | 5 / 5 / 5 |
| Logs | 11.1 / 10.2 / 10.5 | 8, **missed** | 2.7 to 3.9 | 54.2 | 56, met | 10 / 10 / 10 |
| Spans over gRPC | 22.4 / 23.3 / 21.0 | | | | | 6 / 6 / 5 |
| Spans with 512 requests in flight instead of 32 | 14.3 / 15.5 / 14.6 | | | | | 27 / 28 / 44 |

The floor is the sum of separately measured single-core stages: HTTP, decoding, flush, compaction and summaries. It has no
decompression, routing, replication or fsync. Ingest is 3 to 7 times above it. Beyond the [cost per record](#cost-per-record), a request
costs 0.5 to 0.7 ms whatever its signal: thread wakeups, about four socket writes, nearly one fsync, and Raft. Larger batches and more
requests in flight lower the cost per record. Four in five requests of this benchmark are forwarded, which a sender avoids by following
`X-Preferred-Node-Url`.

Side by side with the peers, alternating, on 10 minutes of the [simulated fleet](../docs/loadgen.md), in which a histogram point counts
once. Commit 172ca20, on a shared machine (load average 45 to 160). Such load raises epochstore's cost for spans more than the peer's. The peers are
VictoriaMetrics b7ef6cc3ed, VictoriaLogs v1.26.0 and VictoriaTraces 0297391df.

    go run ./bench ingest --seed 7 --victoria-metrics F --victoria-logs F --victoria-traces F

| | CPU-s per million | Peer | Ratio | Bytes per record | Peer | Ratio |
|---|---|---|---|---|---|---|
| Metrics | 3.19 / 3.10 / 3.17 | 5.85 / 6.43 / 6.20 | 2.0 | 1.64 | 3.61 | 2.2 |
| Spans | 36.6 / 34.5 / 34.8 | 61.4 / 60.0 / 66.7 | 1.8 | 38.5 | 72.5 | 1.9 |
| Logs | 14.7 / 14.8 / 15.2 | 42.6 / 43.2 / 37.1 | 2.9 | 51.2 | 98.5 | 1.9 |

Bytes are one copy; the hot and warm tiers keep two. The largest node peaked at 0.8 to 2.9 GiB of memory, and a peer at 0.7 to 3.0 GiB.

#### Protocols

CPU-s per million on 2 minutes of the simulated fleet, with the same commit and peers, on a shared machine (load average 20 to 50). Remote write has
only gauges and sums.

    go run ./bench ingest --duration 2m --protocols protobuf,grpc,json,remote-write --victoria-metrics F --victoria-logs F --victoria-traces F

| | OTLP/HTTP protobuf | gRPC | JSON | Peer, protobuf | Remote write | Peer, remote write |
|---|---|---|---|---|---|---|
| Metrics | 3.42 / 3.51 / 3.46 | 3.77 / 3.59 / 3.28 | 4.03 / 3.98 / 4.29 | 9.13 / 9.19 / 9.25 | 4.03 / 3.89 / 3.83 | 6.56 / 7.02 / 6.63 |
| Spans | 37.1 / 36.3 / 35.9 | 38.8 / 36.5 / 35.3 | 38.7 / 40.1 / 39.3 | 61.0 / 61.1 / 59.0 | | |
| Logs | 16.1 / 14.8 / 13.2 | 12.8 / 12.1 / 12.0 | 13.8 / 14.7 / 14.6 | 41.5 / 36.1 / 32.4 | | |

The target is half of the peer's cost. By the medians, remote write **misses** it (1.7 times cheaper), as do spans in every protocol (1.6 to 1.7).
The peers were not sent gRPC or JSON. A run this short includes VictoriaMetrics' registration of all series.

#### Cost per record

The stages whose cost follows the records, in CPU-s per million. These are the samples of `perf record -g` around the first command of this
section, by stack and with kernel time. Commit d0fc14f, on a machine that ran nothing else; its host was busy during the first run.

| | Metrics | Spans | Logs |
|---|---|---|---|
| Decompression (zstd) | 0.08 / 0.08 / 0.08 | 0.78 / 0.83 / 0.62 | 0.77 / 0.79 / 0.76 |
| Decoding | 0.12 / 0.10 / 0.11 | 1.15 / 0.90 / 0.94 | 1.16 / 1.11 / 1.07 |
| Memtable | 0.09 / 0.09 / 0.09 | 0.90 / 0.80 / 0.78 | 1.07 / 1.06 / 1.09 |
| Flush encoding | 0.14 / 0.13 / 0.12 | 1.21 / 1.14 / 1.05 | 1.63 / 1.55 / 1.41 |
| Merge | 0.09 / 0.07 / 0.07 | 0.92 / 0.74 / 0.70 | 1.35 / 0.48 / 0.41 |
| Summaries | 0.15 / 0.12 / 0.12 | 0.41 / 0.31 / 0.34 | 0.11 / 0.08 / 0.08 |
| Background garbage collection | 0.01 / 0.02 / 0.02 | 0.25 / 0.18 / 0.19 | 0.04 / 0.04 / 0.04 |
| **Sum** | 0.68 / 0.61 / 0.61 | 5.63 / 4.90 / 4.63 | 6.13 / 5.11 / 4.87 |

A merge copies a flushed block of one service with 8,192 lines or more. Where no flush has that many, as at full scale, merging logs costs about
three times as much.

With shuffled batches and a tenth of the series replaced every minute, a merged sample takes 1.53 bytes instead of 1.18, which **misses** the target:

    go test ./internal/part -run '^$' -bench 'Corpus/metrics/^merge$' -benchtime 1x -corpus DIRECTORY -churn 1m

### Sustained load with node kills

`go run ./bench soak`: 10 minutes through all three tiers, with each node killed in turn. Commit f34462e, shared machine, one run.
All 29.4 million records were counted once, and 66 reads of a snapshot pinned at the start were byte-identical.

| ms | p50 | p99 | Maximum |
|---|---|---|---|
| Acknowledgement | 4.1 | 23.8 | 1,266 |
| Freshness | 340 | 656 | 1,707 |

### Log and trace reads

Compacted data, no ingest; ten minutes are 8.9 million lines or 2.4 million spans. Times are milliseconds: the median, with the maximum
in parentheses, of 3 runs after a restart and 15 with warm caches. Speedup is the peer's median over epochstore's; the target is 2. Both
stores returned the same counts. Commit 8bdcf12 beside VictoriaLogs v1.26.0 and VictoriaTraces 0297391df, both of July 2025, on a shared
machine (load average 20 to 35). It is one invocation, so speedups near 2 can fall on either side of the target.

    go run ./bench reads --signals logs,traces --victoria-logs F --victoria-traces F

| Case | Minutes of data | Empty caches | Peer | Speedup | Warm | Peer | Speedup |
|---|---|---|---|---|---|---|---|
| Logs: rare token | 1 | 14.5 (19) | 22.0 (42) | 1.51 | 4.6 (6) | 11.4 (19) | 2.46 |
| Logs: rare token | 10 | 19.9 (20) | 36.1 (43) | 1.81 | 4.1 (5) | 17.7 (23) | 4.30 |
| Logs: count of a common substring | 1 | 29.2 (30) | 142.2 (159) | 4.86 | 3.4 (8) | 91.4 (149) | 26.62 |
| Logs: count of a common substring | 10 | 52.0 (54) | 515.3 (529) | 9.92 | 3.5 (4) | 399.0 (548) | 114.14 |
| Logs: count of a regular expression | 1 | 35.8 (44) | 142.3 (228) | 3.98 | 3.5 (6) | 117.2 (151) | 33.55 |
| Logs: count of a regular expression | 10 | 74.1 (74) | 765.9 (839) | 10.34 | 3.5 (5) | 645.5 (806) | 185.52 |
| Logs: regular expression without a literal, one service | 1 | 26.2 (35) | 1638.4 (1801) | 62.53 | 3.9 (6) | 1516.7 (1738) | 390.52 |
| Logs: regular expression without a literal, one service | 10 | 67.9 (82) | 3613.7 (3810) | 53.23 | 2.3 (7) | 3497.7 (4051) | 1525.83 |
| Logs: newest 100 | 1 | 51.9 (64) | 309.8 (553) | 5.97 | 5.9 (17) | 203.1 (453) | 34.30 |
| Logs: newest 100 | 10 | 22.9 (26) | 268.6 (283) | 11.72 | 3.7 (5) | 213.5 (240) | 57.29 |
| Logs: count by merchant | 1 | 22.2 (25) | 55.9 (71) | 2.52 | 8.2 (10) | 32.2 (57) | 3.92 |
| Logs: count by merchant | 10 | 55.2 (60) | 90.1 (103) | 1.63 | 12.6 (19) | 74.6 (91) | 5.91 |
| Logs: export one service | 1 | 184.5 (275) | 470.9 (516) | 2.55 | 184.6 (275) | 458.0 (532) | 2.48 |
| Logs: export one service | 10 | 769.9 (979) | 3186.7 (3671) | 4.14 | 721.9 (901) | 3007.5 (3825) | 4.17 |
| Trace by ID | 1 | 16.2 (16) | 39.3 (42) | 2.43 | 4.0 (5) | 12.8 (17) | 3.17 |
| Trace by ID | 10 | 16.1 (18) | 25.4 (28) | 1.58 | 3.2 (5) | 9.8 (12) | 3.07 |
| Trace search, 20 slow traces | 1 | 30.3 (31) | 85.0 (92) | 2.81 | 9.9 (12) | 52.7 (69) | 5.31 |
| Trace search, 20 slow traces | 10 | 54.9 (55) | 107.1 (116) | 1.95 | 11.7 (14) | 63.3 (83) | 5.39 |

- With empty caches, five rows **miss** the target, at 1.5 to 1.95: the rare token at both sizes, and at 10 minutes the count by merchant,
  trace by ID and trace search. A third to a half of their CPU time is page faults of the new processes. The trace reads also decompress
  every column of each block with a match, 8 to 13 MB for one trace and 70 MB for twenty.
- The warm speedups, except the export's, come from cached results, which the peers do not have. They apply to repeated queries only.
- At ten times the data, no case takes more than 4.2 times as long. The export is ordered by time; the peer's is not.

Recent data is in memtables and unmerged flushes. The same cases on one minute of it, as the median of 5 runs with emptied caches in
running processes, without a peer:

| ms | Memtables | Flushes |
|---|---|---|
| Rare token | 31 | 5.8 |
| Common substring | 23 | 8.8 |
| Regular expression | 59 | 11 |
| Regular expression without a literal, all services | 62 | 43 |
| Newest 100 | 5.6 | 8.3 |
| Count by merchant | 9.0 | 13 |
| Export one service | 124 | 127 |
| Trace by ID | 4.9 | 6.9 |
| Trace search | 10 | 17 |

A memtable has no token filter, so a rare token costs about 180 CPU-ns for each unflushed line of the selected services.

### Metric reads

Compacted data of 300,000 series, no ingest, beside VictoriaMetrics b7ef6cc3ed (August 2026). Range queries have a step of 15 s. Times are
milliseconds: the median, with the maximum in parentheses, of 3 runs with empty caches and 15 with warm ones. Speedup is the peer's median over
epochstore's; the target is 2. Both stores returned the same numbers of series or values.

    go run ./bench reads --signals metrics --victoria-metrics F

The speedups are of three invocations on a shared machine, at load averages of 22 to 36, 16 to 21 and 64 to 76. The times are of the last,
at commit e1e30ee. The first two ran on slightly earlier commits.

| Case | Minutes of data | Empty caches | Peer | Speedup | Warm | Peer | Speedup |
|---|---|---|---|---|---|---|---|
| PromQL rate, one service | 1 | 9.0 (11) | 32.0 (52) | 2.2 / 2.7 / 3.5 | 4.2 (6) | 8.8 (28) | 2.3 / 2.1 / 2.1 |
| PromQL rate, all services | 1 | 38.2 (38) | 122.3 (295) | 4.6 / 5.3 / 3.2 | 16.3 (22) | 75.8 (101) | 4.2 / 3.8 / 4.7 |
| PromQL quantile, one service | 1 | 11.9 (15) | 31.9 (63) | 2.7 / 3.5 / 2.7 | 4.5 (10) | 12.9 (23) | 2.2 / 2.6 / 2.8 |
| PromQL quantile, all services | 1 | 55.4 (57) | 404.6 (471) | 10.5 / 6.0 / 7.3 | 34.6 (45) | 235.1 (283) | 11.0 / 6.8 / 6.8 |
| PromQL rate, every series of one service | 1 | 12.7 (16) | 27.4 (48) | 1.9 / 2.6 / 2.1 | 7.8 (13) | 13.1 (28) | 1.7 / 1.7 / 1.7 |
| PromQL maximum, all services | 1 | 38.7 (40) | 145.1 (315) | 3.7 / 6.6 / 3.8 | 18.5 (22) | 69.7 (116) | 4.7 / 4.1 / 3.8 |
| Label values of a point attribute | 1 | 10.9 (12) | 4.3 (7) | 0.5 / 0.6 / 0.4 | 3.4 (6) | 1.4 (5) | 0.8 / 0.5 / 0.4 |
| Label values of host_name | 1 | 10.6 (14) | 8.5 (9) | 1.6 / 1.4 / 0.8 | 4.4 (8) | 2.7 (23) | 1.5 / 1.0 / 0.6 |
| PromQL rate, one service | 10 | 12.0 (14) | 24.1 (42) | 1.3 / 2.5 / 2.0 | 4.6 (7) | 9.1 (14) | 1.8 / 1.7 / 2.0 |
| PromQL rate, all services | 10 | 35.3 (35) | 126.8 (285) | 2.3 / 4.5 / 3.6 | 14.8 (26) | 52.1 (65) | 3.0 / 3.5 / 3.5 |
| PromQL quantile, one service | 10 | 20.8 (21) | 35.4 (73) | 2.0 / 2.3 / 1.7 | 5.4 (8) | 14.8 (19) | 1.9 / 1.9 / 2.7 |
| PromQL quantile, all services | 10 | 63.6 (74) | 426.3 (560) | 6.1 / 8.6 / 6.7 | 32.4 (47) | 184.2 (228) | 6.3 / 6.7 / 5.7 |
| PromQL rate, every series of one service | 10 | 31.6 (35) | 49.8 (58) | 1.9 / 3.0 / 1.6 | 14.1 (23) | 41.2 (52) | 2.2 / 2.2 / 2.9 |
| PromQL maximum, all services | 10 | 47.8 (50) | 159.3 (346) | 3.2 / 4.3 / 3.3 | 22.1 (34) | 76.9 (103) | 3.2 / 3.6 / 3.5 |
| Label values of a point attribute | 10 | 6.8 (16) | 4.2 (9) | 0.5 / 0.7 / 0.6 | 3.3 (6) | 1.2 (4) | 0.2 / 0.3 / 0.4 |
| Label values of host_name | 10 | 10.5 (17) | 19.8 (23) | 1.3 / 1.4 / 1.9 | 3.8 (7) | 6.8 (19) | 0.8 / 0.8 / 1.8 |

- Queries of all services meet the target in every run. Those of one service are at 1.3 to 3.5, because 2 to 3 ms of each is the same
  for any request: HTTP and the call to the node with the data. Requests rotate over the nodes, so most warm ones are a node's first.
- **Label listing misses the target.** A warm listing costs little more than that call, which a single node does not make.
- The peer keeps its caches across a restart, so its maximum is closer to empty caches than its median. It also caches the results of steps
  older than 5 minutes, and then repeats an identical range query in about 2 ms. epochstore caches samples, and evaluates each request.
- With 30 s of data in memory and none in parts, warm speedups are 2.6 to 5.3 for all services, 0.8 to 1.6 for one, and 0.15 to 0.8 for
  listings. With 5 minutes in unmerged flushes they are 2.7 to 4.3, 1.4 to 2.0 and 0.08 to 0.7. [The journal](series-index.md)
  has the method.
- At ten times the minutes, no case takes more than 2.5 times as long. At ten times the series, queries of all services take 8 to 12 times as
  long. A warm query of one service takes the same time, but with empty caches 4 times as long, because it checks the resource of every host
  (one run, at commit 1f2c02b).

### Other reads

Compacted data, no ingest. Times are milliseconds: the median, with the maximum in parentheses, of 3 runs with empty caches and 15
with warm ones. Speedup is the peer's median over epochstore's; the target is 2. Both stores returned the same counts.
Commit 172ca20, on a shared machine (load average about 30), with the peers of the ingest section.

    go run ./bench reads --victoria-metrics F --victoria-logs F --victoria-traces F

| Case | Minutes of data | Empty caches | Peer | Speedup | Warm | Peer | Speedup |
|---|---|---|---|---|---|---|---|
| Snapshot creation | 1 | 2.5 (3) | - | - | 2.4 (3) | - | - |
| Snapshot creation | 10 | 2.7 (3) | - | - | 2.5 (5) | - | - |
| Coverage of one service | 1 | 4.1 (5) | - | - | 3.4 (6) | - | - |
| Coverage of one service | 10 | 7.1 (12) | - | - | 3.6 (5) | - | - |
| Restart of all processes, logs | 1 | 519 (587) | 37.7 (40) | 0.07 | - | - | - |
| Restart of all processes, logs | 10 | 584 (1,629) | 41.1 (44) | 0.07 | - | - | - |
| Restart of all processes, traces | 1 | 415 (557) | 31.9 (32) | 0.08 | - | - | - |
| Restart of all processes, traces | 10 | 542 (826) | 40.4 (44) | 0.07 | - | - | - |
| Restart of all processes, metrics | 1 | 290 (446) | 153 (5,360) | 0.53 | - | - | - |
| Restart of all processes, metrics | 10 | 471 (1,004) | 176 (250) | 0.37 | - | - | - |

- A restart is from SIGTERM until all five nodes are ready and every shard has a leader. A peer has no election.

## Scaling

The full load is 4,000 services on 60,000 hosts: 3 million points, 400,000 spans and 1.5 million log lines a second, in 30,000 batches.
**41 of 96 cores ingest it. Repeated rounds of 200 investigations have a p99 of 1.2 to 2.5 s, against a target of 2 s. A round that first reads its
baseline from the object store takes 18 to 26 s.** [Performance](../docs/performance.md) has the figures at 1/100 of the load.

### Method

24 nodes with 96 shards ran on virtual machines with 4 vCPUs, 16 GiB and 24 GB of free disk, 2 to 3 ms apart. Their traffic passed through tunnels that
took further CPU time, and speeds vary between runs and machines. Six generator machines and 16 object store simulators with one vCPU each were separate.
Data was hot for 5 minutes and warm until 11. The commands are those of [Benchmarks](../docs/benchmarks.md#on-an-existing-cluster), with `--scale 1` and one
cold baseline. Unless stated, the figures are from one run of 25 minutes at commit cb2cca4.

### Ingest

Rates are from minutes 10 to 16. Before those, the cluster also absorbed the end of the baseline's backfill and a second tenant's burst, with sender backlogs of
up to 42,000 batches. Another run, at commit 2dd212c, held the load for 25 minutes with a backlog of at most 959 batches per generator.

| | Measured |
|---|---|
| CPU of the node processes | 40.8 cores |
| Resident memory | 10.9 GB per node, with a budget of 12.6 GB |
| Network, all nodes | 2.4 GB/s in and 3.2 GB/s out at the IP layer, which counts tunnelled packets more than once |
| Acknowledgement, at the nodes | p50 4 to 8 ms, p99 64 to 128 ms |
| Sender backlog | At most 180 batches per generator, and 1,023 during the rounds of minutes 16 to 20 |
| Flushed parts awaiting a merge | 11 GB after 10 minutes, 12 GB after 20 |
| Rewrites | 2.9 TB an hour decoded, 0.41 TB compressed; tier moves another 0.68 TB |
| `pinned_only_bytes`, with the pins of a 2-minute period held for 8 to 10 minutes | 40 GB |

Backfill at full speed, at release 0.1.0, with 4 shards and 167 services per node. Each figure is the mean of seconds 20 to 80, with spans and logs in the proportions
of the full load. That is too short for merges to catch up.

| Nodes | Million points/s | Times the full load | Per node, relative to 3 nodes |
|---|---|---|---|
| 3 | 0.72 | 0.24 | 100% |
| 6 | 1.53 | 0.51 | 106% |
| 12 | 2.82 | 0.94 | 98% |
| 24 | 4.89 | 1.63 | 84% |

An earlier run beside another cluster's processes gave 0.71, 1.01 and 2.70 million for 3, 6 and 12 nodes; the second is 71% of linear.

### Investigations

200 requests start at once, a fifth of them fleet-wide, with 15-minute windows. The baseline was about 100 GB in the object tier. The current window had 34 GB hot,
39 GB warm and the rest cold. Every answer in this table named the injected causes, or `no_anomaly` where its scope had none.

| Case | p50, s | p99, s | Scoped p99 | Fleet-wide p99 |
|---|---|---|---|---|
| Six rounds, 5 s apart | 0.7 to 1.9 | 1.78 / 1.50 / 1.20 / 1.65 / 1.65 / **2.53** | 1.2 to 2.4 | 1.2 to 2.7 |
| With the baseline cached, after a pause of 80 s | 3.3 | **4.4** | 4.4 | 4.5 |
| The first round with this baseline | 23.8 | **26.0** | 25.5 | 26.0 |
| Empty caches | 17.2 / 15.2 | **17.9 / 18.6** | 17.7 / 17.7 | 17.9 / 18.6 |
| One request alone, empty caches | | | 8.1 / 5.7 | 17.7 / 17.4 |

- Rounds that follow each other share most screenings, because their windows overlap. After a pause, each fleet-wide request screens 4,000 services for windows that few others have.
- With empty caches, one fleet-wide request takes as long as 200, and the nodes are not short of CPU. On average they read about 5 GB, mostly summaries, from the object
  store, at a rate that appears to be the limit of the 16 simulators. That was not confirmed with faster ones.

### Failure at peak

After minute 20, one machine was destroyed, and all 60,000 sources of a second tenant at once resent their last 10 s. Rounds of 200 investigations ran throughout, 3 s apart.

| | Measured |
|---|---|
| The 479,722 resent batches | All recognized as duplicates within 23 s; the tenant's counts stayed exact |
| Their acknowledgement | p50 55 to 117 ms, p99 3.6 to 4.2 s, maximum 10.7 s |
| `under_replicated` | 397, and 0 after 54 s, of which 30 s is `cluster.replacement_delay` |
| Backlog of the live senders | Up to 5,900 batches per generator, and below 600 after about 2 minutes |
| Investigation p99 | 15.4 s in the round that lost the machine, and 2.8 to 12.3 s for the next 2 minutes |
| Investigation answers | No request failed. While senders lagged, up to 76 of 200 differed from the ground truth; those logged were `inconclusive` and named the gap. |

**The remaining 23 machines did not sustain the load with continuous rounds.** From the third minute, one round took 40 s, shard leaders changed 60 times, and the sender backlog
grew to 7,200 batches until the run ended. The disks were evicting 111 GB of pinned parts and memory was near its budget, but the cause was not isolated.

Over the whole run, each generator saw a freshness p99 of 1.7 to 2.0 s (maximum 12 s) and an acknowledgement p99 of 5.1 to 5.4 s (maximum 71 s).
At the end, the store had exactly the 7.3 billion records that the six generators had seen acknowledged.

### Catalog and node count

`go run ./bench catalog` ([method](../docs/benchmarks.md#catalog)) holds the entries of 13 months at full load and 14,400 pinned epochs on five processes, without ingest. One run on
16 otherwise idle vCPUs; the target is 100 ms.

| ms | p50 | p99 | Maximum |
|---|---|---|---|
| Seal | 3.1 | 25 | 98 |
| Pin | 2.4 | 18 | 77 |
| 200 pins at once | 8.8 | **104** | **107** |
| Plan of 15 minutes | 1.1 | 7.4 | 14 |
| The same for an archived day, which reads an object | 60 | **136** | **166** |

After SIGKILL, one node restarts in 3.5 s and all in 6.7 s. The checkpoint has 141 MB.

At release 0.1.0, `epochstore dev --nodes 100` started in 2.3 s on one 32-core machine, idled at 4.1 cores, and passed ingest, queries, investigations and a node kill.

### Sizing

These are extrapolated from the measured 113 MB/s of merged parts. Real telemetry can compress better or worse.

| Tier | Period | One copy | Provision |
|---|---|---|---|
| Hot | 6 hours | 2.4 TB | 7.5 TB: two copies, and disks below 65%. That is 320 GB on each of 24 nodes. |
| Warm | 14 days | 137 TB | 420 TB: two copies, and disks below 65% |
| Cold | 13 months | 3.9 PB | The bucket |

Allow about one core per 100,000 records a second for ingest, 4 GiB of memory per core, and twice those cores to absorb catch-up and investigations.

### At ten times the load

These are expectations, in the order in which they should bind. None is measured.

1. Fleet-wide investigations, because each screens every service, and the first reads every summary of its baseline.
2. The catalog in every node's memory: 9 million entries of warm parts, a checkpoint above the 1 GiB limit of one RPC.
3. The single planner of the mover, which examines every part.
4. The first merge, in which every task reads a range of every shard's flush.
