# Measurements of release 0.3.0

Every run behind [Performance](../docs/performance.md), except its aggregate queries, and behind the node counts of [Scaling](../docs/scaling.md).
`a / b / c` lists the runs. The data is synthetic. The machines are AMD EPYC virtual machines, whose speed varies between machines and over minutes.

## Investigations

Three machines with 8 vCPUs, which the five nodes share with the benchmark and the object store simulator. `9898c36`, `7d1fcd1` (0.2.0) and
`8adf004` ran on each in rotated order. A position in `a / b / c` is one machine.

    bench investigations --cpus 0-7 --warmup 60s --repeats 1 --cases first,own,service,cold,alone --executable F

| Case | Commit | p99, ms | p50 | CPU-s | Not correct | Elections |
|---|---|---|---|---|---|---|
| first | `9898c36` | 2,304 / 2,880 / 3,294 | 1,840 / 2,240 / 2,464 | 17 / 21 / 24 | 0 / 0 / 0 | 0 / 0 / 0 |
| first | `7d1fcd1` | 5,248 / 6,528 / 6,144 | 3,072 / 4,800 / 4,928 | 38 / 48 / 45 | 40 / 40 / 40 | 0 / 0 / 0 |
| first | `8adf004` | 10,752 / 10,240 / 18,176 | 8,832 / 8,128 / 11,264 | 79 / 76 / 133 | 40 / 43 / 41 | 2 / 0 / 4 |
| own | `9898c36` | 1,328 / 1,872 / 2,304 | 840 / 1,152 / 1,184 | 9.8 / 14 / 17 | 0 / 0 / 0 | 0 / 0 / 0 |
| own | `7d1fcd1` | 4,207 / 5,746 / 5,376 | 2,032 / 2,752 / 2,848 | 31 / 41 / 40 | 40 / 40 / 41 | 0 / 0 / 0 |
| own | `8adf004` | 8,128 / 11,392 / 13,440 | 7,552 / 7,104 / 10,880 | 65 / 86 / 98 | 42 / 42 / 42 | 2 / 0 / 2 |
| service | `9898c36` | 840 / 1,534 / 1,513 | 600 / 1,040 / 952 | 6.2 / 11 / 10 | 0 / 10 / 0 | 0 / 0 / 0 |
| service | `7d1fcd1` | 1,200 / 1,344 / 2,368 | 1,104 / 1,168 / 1,920 | 8.2 / 9.6 / 16 | 2 / 0 / 0 | 0 / 0 / 0 |
| service | `8adf004` | 43,520 / 70,656 / 87,040 | 39,424 / 64,512 / 76,800 | 329 / 530 / 644 | 0 / 1 / 55 | 0 / 4 / 13 |
| cold | `9898c36` | 2,032 / 3,104 / 2,688 | 1,584 / 2,400 / 2,176 | 15 / 23 / 19 | 0 / 0 / 0 | 0 / 0 / 0 |
| cold | `7d1fcd1` | 5,504 / 5,120 / 7,230 | 4,416 / 3,488 / 5,376 | 40 / 38 / 53 | 40 / 40 / 40 | 0 / 0 / 0 |
| cold | `8adf004` | 6,080 / 12,416 / 9,591 | 5,632 / 9,344 / 8,960 | 45 / 91 / 69 | 43 / 42 / 43 | 0 / 0 / 0 |
| alone, scoped | `9898c36` | 16 / 154 / 22 | 16 / 154 / 22 | 0.09 / 0.83 / 0.22 | 0 / 0 / 0 | 0 / 0 / 0 |
| alone, scoped | `7d1fcd1` | 99 / 54 / 68 | 99 / 54 / 68 | 0.56 / 0.33 / 0.43 | 0 / 0 / 0 | 0 / 0 / 0 |
| alone, scoped | `8adf004` | 260 / 176 / 704 | 260 / 176 / 704 | 1.4 / 0.89 / 2.8 | 0 / 0 / 0 | 0 / 0 / 0 |
| alone, fleet-wide | `9898c36` | 198 / 280 / 214 | 198 / 280 / 214 | 1.1 / 1.6 / 1.3 | 0 / 0 / 0 | 0 / 0 / 0 |
| alone, fleet-wide | `7d1fcd1` | 363 / 784 / 512 | 363 / 784 / 512 | 2.1 / 5.0 / 3.5 | 1 / 1 / 1 | 0 / 0 / 0 |
| alone, fleet-wide | `8adf004` | 1,423 / 1,232 / 2,237 | 1,423 / 1,232 / 2,237 | 9.6 / 8.6 / 13 | 1 / 1 / 1 | 0 / 0 / 0 |

| Commit | Acknowledgement p99 during the rounds, ms |
|---|---|
| `9898c36` | 93 / 134 / 138 |
| `7d1fcd1` | 125 / 268 / 672 |
| `8adf004` | 3,744 / 3,872 / 10,368 |

Every run stored exactly the acknowledged records. 0.2.0 lists at most five causes, so its 40 fleet-wide answers of a round are never correct.
In the third run of `8adf004`, 40 requests failed. The three logged wrong answers of `9898c36` blame healthy services for a skipped step, because a
log template fell from 0.22 to 0.07 or 0.08 lines a second.

## Ingest

`9898c36` alternated with VictoriaMetrics 66b073ec73 (after v1.156.0), VictoriaLogs 571a9bd48 (after v1.53.0) and VictoriaTraces 689467919 (after
v0.13.0), built with Go 1.27.3. A fourth machine with 8 vCPUs ran only the stores and the sender.

    bench ingest --cpus 0-7 --seed 7 --protocols protobuf,remote-write --victoria-metrics F --victoria-logs F --victoria-traces F

| Run | CPU-s per million | Until the last ack | Bytes per record | Thousand records/s | Ack p99, ms | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| metrics, protobuf | 3.90 / 3.80 / 3.81 | 3.41 / 3.32 / 3.32 | 1.58 / 1.58 / 1.58 | 1683 / 1476 / 1406 | 24 / 23 / 23 | 1065 / 1060 / 1089 |
| metrics, protobuf, peer | 4.81 / 5.02 / 5.00 | 4.67 / 4.88 / 4.86 | 3.62 / 3.62 / 3.62 | 1401 / 1251 / 1300 | 38 / 38 / 38 | 785 / 787 / 708 |
| traces, protobuf | 32.61 / 33.17 / 36.88 | 27.27 / 27.62 / 31.75 | 38.35 / 38.35 / 38.35 | 176 / 170 / 141 | 12 / 12 / 16 | 822 / 769 / 851 |
| traces, protobuf, peer | 39.71 / 40.22 / 41.47 | 36.16 / 36.40 / 37.29 | 77.05 / 77.03 / 77.06 | 157 / 155 / 147 | 30 / 30 / 32 | 947 / 939 / 955 |
| logs, protobuf | 25.07 / 18.51 / 20.98 | 22.60 / 15.93 / 18.55 | 51.31 / 51.28 / 51.31 | 212 / 334 / 253 | 43 / 24 / 36 | 1643 / 1524 / 1665 |
| logs, protobuf, peer | 34.21 / 33.52 / 33.82 | 33.17 / 32.16 / 32.31 | 98.15 / 98.18 / 98.17 | 195 / 202 / 199 | 71 / 66 / 67 | 1174 / 1191 / 1157 |
| metrics, remote-write | 5.67 / 5.55 / 5.15 | 4.85 / 4.72 / 4.33 | 1.42 / 1.42 / 1.42 | 965 / 964 / 1045 | 42 / 38 / 38 | 762 / 881 / 785 |
| metrics, remote-write, peer | 3.08 / 3.58 / 3.47 | 2.91 / 3.49 / 3.37 | 2.55 / 2.55 / 2.59 | 1876 / 1659 / 1686 | 28 / 32 / 31 | 630 / 622 / 650 |

**The target of half the peer's CPU time is missed in every row, and remote write costs more than the peer's.** [0.2.0](measurements-0.2.0.md) reported
ratios of 1.7 to 2.9, beside older peers on a busy machine. Part of the difference is a regression. `1a5c592` alternated with 0.2.0:

| CPU-s per million | 0.3.0 | 0.2.0 |
|---|---|---|
| Metrics | 2.62 / 2.79 / 2.18 | 2.28 / 2.34 / 2.86 |
| Spans | 31.19 / 29.65 / 24.30 | 21.23 / 21.40 / 26.05 |
| Logs | 14.77 / 15.92 / 13.94 | 15.40 / 13.64 / 14.32 |
| Remote write, `9898c36` on another machine | 4.90 / 4.70 / 4.47 | 2.76 / 2.63 / 2.70 |

The profiles of logs, metrics and remote write are flat. [net/http](standard-http-server.md), the Raft loop's own goroutine and rollups are new in them; their shares
of the regression were not measured. The [full load](full-load-ingest.md), whose slower streams allow [group commit](group-commit.md), became cheaper.

One cost was avoidable. The receiving node decompressed each zstd batch of 32 KiB or more from a named source, only to learn that it was no gateway's.
That was 6% of the profile of logs. Since `1a5c592` it predicts this while the tenant has no spread sender, and the leader verifies the route. With both
variants at once on a shared machine, logs went from 20.7 / 12.9 / 16.0 to 19.7 / 12.7 / 15.3 CPU-s per million.

## Reads

The commit, peers and machine of the first ingest table. Each case has 3 runs with empty caches and 15 warm ones. The stores returned equal counts.

    bench reads --cpus 0-7 --durations 10m --victoria-metrics F --victoria-logs F --victoria-traces F

| Case | Minutes | Empty caches, ms: median (max) | Peer | Speedup | Warm, ms | Peer | Speedup |
|---|---|---|---|---|---|---|---|
| PromQL rate, one service | 10 | 10.1 (10) | 20.5 (33) | 2.03 | 5.1 (7) | 9.9 (19) | 1.95 |
| PromQL rate, all services | 10 | 29.2 (47) | 101.4 (272) | 3.48 | 16.6 (22) | 52.7 (67) | 3.17 |
| PromQL quantile, one service | 10 | 11.4 (12) | 36.5 (44) | 3.19 | 5.8 (8) | 12.5 (17) | 2.14 |
| PromQL quantile, all services | 10 | 75.3 (77) | 311.2 (573) | 4.13 | 32.1 (52) | 171.5 (223) | 5.34 |
| PromQL rate, every series of one service | 10 | 14.1 (15) | 46.7 (60) | 3.31 | 11.2 (14) | 28.1 (41) | 2.51 |
| PromQL maximum, all services | 10 | 36.4 (39) | 103.2 (274) | 2.84 | 13.4 (22) | 51.1 (71) | 3.82 |
| Label values of a point attribute | 10 | 5.6 (8) | 4.3 (5) | 0.76 | 2.9 (4) | 1.5 (6) | 0.54 |
| Label values of host_name | 10 | 6.6 (9) | 9.2 (14) | 1.39 | 3.4 (5) | 4.0 (16) | 1.18 |
| Restart of all processes, metrics | 10 | 778.3 (989) | 224.5 (346) | 0.29 | - | - | - |
| Trace by ID | 10 | 23.1 (24) | 43.0 (47) | 1.86 | 3.6 (5) | 10.9 (21) | 3.01 |
| Trace search, 20 slow traces | 10 | 53.2 (53) | 126.1 (158) | 2.37 | 9.9 (14) | 68.2 (84) | 6.88 |
| Restart of all processes, traces | 10 | 688.8 (739) | 41.8 (50) | 0.06 | - | - | - |
| Logs: rare token | 10 | 13.6 (16) | 35.2 (77) | 2.58 | 3.1 (4) | 14.0 (22) | 4.59 |
| Logs: count of a common substring | 10 | 49.5 (51) | 709.9 (753) | 14.35 | 3.6 (5) | 610.5 (687) | 168.06 |
| Logs: count of a regular expression | 10 | 92.8 (98) | 1145.9 (1169) | 12.34 | 4.0 (6) | 1065.0 (1185) | 263.70 |
| Logs: regular expression without a literal, one service | 10 | 75.6 (84) | 4269.8 (4429) | 56.47 | 2.4 (4) | 4099.8 (4470) | 1735.10 |
| Logs: newest 100 | 10 | 26.8 (27) | 260.4 (299) | 9.73 | 3.8 (7) | 142.3 (158) | 37.23 |
| Logs: count by merchant | 10 | 43.5 (56) | 129.6 (136) | 2.98 | 16.4 (23) | 105.2 (117) | 6.42 |
| Logs: export one service | 10 | 924.8 (959) | 3398.3 (3443) | 3.67 | 851.2 (937) | 3554.1 (3761) | 4.18 |
| LogQL newest 1,000, one service | 10 | 41.2 (42) | - | - | 21.9 (30) | - | - |
| LogQL newest 1,000 errors, all services | 10 | 200.0 (208) | - | - | 24.5 (31) | - | - |
| LogQL volume, one service | 10 | 19.6 (20) | - | - | 4.8 (6) | - | - |
| LogQL volume, all services | 10 | 129.3 (142) | - | - | 11.0 (13) | - | - |
| LogQL error rate, all services | 10 | 92.2 (103) | - | - | 8.9 (12) | - | - |
| LogQL rate of a substring, all services | 10 | 154.1 (186) | - | - | 13.4 (16) | - | - |
| LogQL quantile of a parsed field, one service | 10 | 584.8 (594) | - | - | 182.7 (210) | - | - |
| LogQL label values | 10 | 46.3 (49) | - | - | 6.8 (8) | - | - |
| Snapshot creation | 10 | 3.0 (3) | - | - | 2.7 (3) | - | - |
| Coverage of one service | 10 | 4.0 (4) | - | - | 3.1 (4) | - | - |
| Restart of all processes, logs | 10 | 847.4 (1382) | 40.4 (92) | 0.05 | - | - | - |

## Throughput at 3 to 24 nodes

The same 24 machines with 2 vCPUs were divided into clusters, which ran side by side. Each node had 4 shards and 160 services, `tiers.merge_delay` was 20 s,
and there was no object store. One generator with 5 vCPUs per three nodes backfilled for 3 minutes, with 384 connections per node in all:

    epochstore loadgen --services S --constant-rate --start T --duration 25m --partition I/N --connections C --max-backlog-bytes 100663296

Rates are the records stored in seconds 70 to 180. No generator was more than 65% busy. A node's process got about one core; the network tunnel, the
kernel and the hypervisor took most of the other. Clusters are listed in the order of their machines, and the last has the slowest machine.

| Run | Commit | Nodes | Thousand records a second per node | Mean | Of the mean of run 1 | Unmerged at the end, GB |
|---|---|---|---|---|---|---|
| 1 | `ba9e650` | 3 | 210 / 200 / 171 / 211 / 196 / 185 / 237 / 152 | 195 | 100% | 1.7 to 2.3 |
| 2 | `ba9e650` | 24 | 154 | 154 | **79%** | 14.6 |
| 3 | `ba9e650` | 6 | 162 / 163 / 166 / 112 | 151 | **77%** | 1.6 to 4.1 |
| 4 | `9898c36` | 24 | 130 | 130 | **67%** | 12.3 |
| 5 | `9898c36` | 12 | 173 | 173 | 89% | 8.7 |
| 5 | `9898c36` | 6 | 189 | 189 | 97% | 4.4 |
| 5 | `9898c36` | 3 | 191 / 124 | 158 | 81% | 2.4 / 0.8 |

Relative to all ten clusters of three, 6 nodes reach 84%, 12 reach 92%, and 24 reach 82% and 69%. **The target of 80% is missed at 24 nodes.**

- **The slowest machine limits the cluster.** Shards get equal shares of the sources, and leadership ignores load. In run 4 that machine stored 104,000 records a second
  while others were only 63% busy. Its own cluster of three reached 152 and 124, about the rates of the 24. Moving
  leaders by load was not built.
- **These rates are not sustainable.** Two vCPUs give one slot to flushes, rollups and merges. Merges got 14 to 33% of it, and most backlogs grew at
  nearly the rate of the flushes. A merge commits when its slowest task ends, so none committed at 12 or 24 nodes. Ingest is refused for unflushed data and
  for a full disk, but not for unmerged parts.
- In run 2, rollups fell behind the memtables and spent 7.6% of the CPU time on rereading flushes. `fd847af` removed that before run 4, without a visible gain.
- One cluster of run 3 had 8 elections. No other had any.
- Counts were exact in the seven clusters, all of three nodes, whose count ran after the last acknowledgement and finished. In the others the script counted too
  early or ended the query, or the generators stopped with batches in flight, so those counts prove nothing.

## 100 nodes on one machine

One run of `epochstore dev --nodes 100` at `ba9e650`, with 200 shards, on 32 vCPUs that other work also used. `loadgen --incident canary_release --verify`
backfilled 10 minutes at 1/100 of the full load and continued live. The node with the most parts then got SIGKILL.

| | Measured |
|---|---|
| Start | 4.0 s |
| Backfill | 0.37 to 0.55 million records a second |
| Counts by service under one snapshot: before the kill, directly after it, and after the repair | Identical; 0.06 to 0.47 s |
| The investigation under that snapshot, at the same times | Identical, with the injected cause; 0.35 / 0.13 / 0.23 s |
| Longest acknowledgement at the kill | 1.2 s |
| Until nothing was under-replicated | 33 s, of which 30 s is `cluster.replacement_delay` |
| Stored | Exactly the 38.4 million acknowledged records |
| Resident memory of all nodes | 7 GB idle, 50 GB at the end |
| Idle CPU | 14 cores, and 8 in a second start at `9898c36`; 0.1.0 took 4.1 |

Of the idle profile, 38% is Go's scheduler, 13% sends the polls of consensus to the peers, and 5% sends keepalives.
