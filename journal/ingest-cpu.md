# Ingest CPU

The targets are 1.5, 10 and 8 CPU-s per million metric samples, spans and log lines, for all nodes with flush and compaction.
**All three are missed**, by factors of about 1.15, 2 and 1.3. [Performance](../docs/performance.md) has the current figures.

| CPU-s per million | Metrics | Spans | Logs |
|---|---|---|---|
| First running cluster (`267cf59`): one run, half-scale corpus, shared machine, not pinned | 4.15 | 56.0 | 36.5 |
| `baseline` tag, idle machine | 2.63 / 2.74 / 3.06 | 32.0 / 35.2 / 35.9 | 18.7 / 19.3 / 19.8 |
| `5f3957a`, alternating with it; the third run had a busy host | 2.51 / 2.47 / 2.80 | 30.1 / 29.9 / 45.2 | 16.1 / 16.2 / 22.1 |
| `9640243`, idle machine, another seed | 3.76 / 2.62 / 2.43 | 28.0 / 28.9 / 27.5 | 21.0 / 14.6 / 14.3 |
| `172ca20`, alternating with it | 1.73 / 1.77 / 1.73 | 19.6 / 20.4 / 20.2 | 11.1 / 10.2 / 10.5 |

The first row is not comparable with the others. On the shared machine one binary measured between 42 and 58 for spans.

## Where the time went at `5f3957a`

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

## The fixed cost of a request

At `9640243` a span request made 36 system calls (9.8 futex, 9.6 read, 6.1 epoll, 4.6 write, 3.8 nanosleep, 0.9 each of pwrite and
fdatasync) and 14 context switches, and passed through about 20 goroutine handoffs. The profile was flat, and plain Go code ran about three
times slower than in a loop, probably because each step runs briefly on a core that has just woken.

Three probes of that commit bounded what could be gained. Spans, idle machine, two runs each, against 29.3 (and 40.0 in a first run):

| Probe | CPU-s per million | Meaning |
|---|---|---|
| `GOMAXPROCS=1` | 27.7 / 26.9 | Removing the wakeups between goroutines alone gains little, because the throughput halves. |
| All nodes on 4 cores instead of 16 | 22.5 / 26.0 | Busy cores are cheaper than cores that sleep between steps. |
| 512 requests in flight instead of 32 | 19.2 / 20.7 | Even 16 times the batching does not reach the target. |

The unavoidable messages of the benchmark's request are one HTTP exchange, 0.8 forwardings with their replies, one append with its
acknowledgement, and two fsyncs of about 130 µs each. With 32 requests in flight there are 6 per node, spread over five stages, so
little of that can be shared.

Each change was then measured against its parent. The two binaries ran at the same time on a shared machine (load average 50 to 90), which
makes the ratios repeatable although the figures are about 1.5 times those of an idle machine.

| Change | Before | After | Gain |
|---|---|---|---|
| The sender writes an RPC frame itself; handlers reuse goroutines (`4ded9c1`) | 45.6 / 43.1 / 43.6 | 43.6 / 42.5 / 43.0 | 1 to 4% |
| [One merged append per tick](replication-cost.md) for the third replica (`6b6343c`) | 40.7 / 43.2 / 45.0 | 39.6 / 42.6 / 43.9 | 1 to 3% |
| The Raft loop runs on the goroutine that brings the event (`f8c2cbb`) | 47.0 / 46.3 / 46.0 | 45.5 / 45.9 / 45.9 | 0 to 3% |
| [HTTP/1 without net/http's per-request work](ingest-serving.md) (`e4c161f`) | 43.4 / 45.3 / 45.0 | 40.3 / 42.1 / 41.0 | 7 to 9% |
| Proposals during an fsync wait for its end (`1fd0f2c`) | 39.2 / 39.6 / 39.4 | 39.6 / 39.0 / 39.2 | None measurable |
| Timer slack of 1 ms (`1158771`); alternating on an idle machine | 26.6 / 24.5 / 24.2 | 22.0 / 22.5 / 22.6 | 7 to 8%, and 17% in the first pair |

I had expected most from removing handoffs, and the first three changes gave little. A trace of the futex calls showed why: only a quarter of
the remaining wakeups came from our channels. The rest were the runtime's own. It starts a thread for each goroutine that the network
poller returns, and each thread that finds work starts another. Those threads then sleep for 3 µs before they steal, and the monitor
thread for 20 µs. The timer slack lengthens both sleeps, and no thread is woken while a searching one sleeps. Context switches fell from 11.5 to 7.2
per request (one count each, on the shared machine), and the idle machine had the same throughput and p99. A slack of 250 µs gave 23.0. Warm reads of 3 to 15 ms showed no change beyond their noise.

Running the loop on a proposer's goroutine had a cost that review found: net/http recovers from a handler's panic, so a panic in Raft no
longer ended the process. The loop now stops the host itself.

### No gain

Spans, idle machine, at `1687c3e`, against 26.6 / 24.5 / 24.2:

| Variant | CPU-s per million | |
|---|---|---|
| One commit cycle per node and millisecond (`601bfd6`, removed) | 25.2 / 25.8 | A fifth less throughput. The log writer is always busy and already groups entries, and a closed loop answers delay with idleness. At `9640243`, 2 ms gave 29.2 / 31.1 against 29.3. |
| Profile-guided optimization | 24.7 / 24.6 / 25.4 | |
| `GOMAXPROCS` 2 / 2 / 4 | 22.2 / 23.4 / 23.7 | No better than the timer slack, and queries need the cores. |
| Huge pages for the heap, at `9640243` | 30.7 / 29.2 against 29.3 | |

Holding all requests until the next multiple of 8 ms, so that they cross the cluster together, cost 7 to 16% more on the shared machine.

Not built: `O_DIRECT` for the log. In a microbenchmark a 12 KiB write with fdatasync took 125 to 141 µs of CPU time instead of 139, and followers
would read their entries from the disk.

## Acknowledgements during investigations

Five nodes with 16 threads each share 16 cores, so during a round every wakeup of a request waits in the kernel's run queue. A scheduling
slice of 300 µs instead of 2.8 ms (`sched_setattr`) was tried at `e1e30ee`, alternating, with 5-minute windows on an idle machine.
The p99 during rounds went from 24.5 / 28.0 / 25.2 ms to 20.8 / 23.8 / 23.0 ms. But all three of those runs had more slow rounds, one of them
only rounds of 370 to 860 ms, which both dilutes that p99 and may be the slice's cost. It was not adopted.
