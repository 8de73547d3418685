# Ingest CPU

The targets are 1.5, 10 and 8 CPU-s per million metric samples, spans and log lines, for all nodes with flush and compaction.
**All three are missed**, by factors of about 1.7, 3 and 2. [Performance](../docs/performance.md) has the current figures.

| CPU-s per million | Metrics | Spans | Logs |
|---|---|---|---|
| First running cluster (`267cf59`): one run, half-scale corpus, shared machine, not pinned | 4.15 | 56.0 | 36.5 |
| `baseline` tag, idle machine | 2.63 / 2.74 / 3.06 | 32.0 / 35.2 / 35.9 | 18.7 / 19.3 / 19.8 |
| `5f3957a`, alternating with it; the third run had a busy host | 2.51 / 2.47 / 2.80 | 30.1 / 29.9 / 45.2 | 16.1 / 16.2 / 22.1 |

The first row is not comparable with the others. On the shared machine one binary measured between 42 and 58 for spans.

## Where the time goes

**The roofline's wrong assumption was that replicas cost only I/O.** It left out consensus, and the corpus has 33 spans per request, so
the span target allows 330 µs per request for HTTP, forwarding, two more replicas and their fsyncs together. Shares of CPU profiles of
all nodes, which overlap where a stage makes system calls:

| | Spans | Logs |
|---|---|---|
| System calls | 21% | 17% |
| Scheduler | 13% | 8% |
| Raft loop | 10% | 9% |
| Decompress and decode | 13% | 20% |
| Memtable | 7% | 8% |
| Flush encoding | 5% | 15% |

No stage dominates. Decoding takes about 2 µs per span in the cluster, against 0.7 µs in a loop on one core; cold caches are the
suspected cause, and the machine has no hardware counters to confirm it. Larger requests, and senders that follow
`X-Preferred-Node-Url`, should lower the cost per record; the benchmark uses neither.

## Changes

| Change | Own gain |
|---|---|
| [Deferred Raft messages](replication-cost.md) | Spans: median 34.2 to 29.8 |
| Binary instead of CBOR for forwarded batches | CBOR was 4% of the span profile. Not timed alone. |
| Memtable columns presized from the previous segment | Growth was 30% of the bytes allocated for logs. Not timed alone. |
| Memtables built off the apply path | Made for latency, since an apply could wait for a large column to be copied. Its share of the span profile went from 5.5% to 7%. Not timed alone. |
| Snappy for bodies that arrive uncompressed | Logs, alternating on the shared machine: 22.0 / 20.0 / 20.6 before, 20.6 / 19.2 / 20.0 after |

## No gain

Logs, 4 minutes of the corpus, idle machine:

| Variant | CPU-s per million | Acknowledgement p99, ms | Peak RSS of a node, MiB |
|---|---|---|---|
| Default (`94bc639`) | 25.3 / 17.5 / 17.0 | 27 / 11 / 11 | 2,115 / 2,551 / 2,049 |
| Flush at 16 MiB instead of 64 | 17.8 / 17.2 / 16.9 | 11 / 11 / 11 | 2,174 / 2,172 / 1,957 |
| `GOGC` 100 instead of 300 | 17.6 / 16.6 / 17.3 | 18 / 19 / 23 | 1,057 / 1,233 / 1,108 |
| `sync_file_range` after each MiB of a part | 17.8 / 16.5 / 17.3 | 12 / 12 / 14 | 2,185 / 2,418 / 2,098 |

Transparent huge pages were tried in a microbenchmark, because a first touch of memory is expensive here: 2.1 and 2.2 µs per 4 KiB
without them, 15 and 4.2 µs with them.
