# One admission controller per node

## Problem

In 0.2.0 a node had three memory budgets, two fair queues and no priorities. The limits added up to about 17 GB against a Go limit of
11.3 GB. One LogQL query took a node to twice its budget, one regular expression held every core for minutes after its client had left, and
one scanning client raised the p99 of investigations from 62 ms to 8.8 s. This entry supersedes the memory budget and the processor queue of
[admission](admission.md).

## Choices

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How work finds its limits | The context carries controller, class and tenant, and each RPC carries the last two. An uncontended batch pays 0.86 µs and a yield 49 ns. | An option of every package: each new code path could forget it. |
| A slot across I/O | RPCs, object requests and cache waits release it. It expires after 250 ms without a yield, and a higher class ignores it after 10 ms. | Forbidding I/O in a slot: a block is read and decoded column by column. |
| Ingest against reads | Ingest has slots of its own, and the others share three quarters of the processors. | One queue: a batch would wait for the end of a slice. |
| Order within a tenant | Requests take turns, and started work goes ahead of its request's other work. | FIFO: a scan has hundreds of waiters, and slicing would start all their blocks at once. |
| Memory | Working memory waits; growing results fail. Each holder must leave a fraction of its own size free. | Waiting for results too: holders that wait deadlock. |
| Hedges | A budget, and none after the first byte. The attempt's timeout restarts with each read. | A longer delay: any fixed one fails at some bandwidth. |
| Prometheus's engine | It yields and reserves in the iterator of each series. | A fork. Its binary operators still cannot yield, so at most one query per processor runs. |

## Failures

- **Expiry prevents deadlock, but not collapse.** A callback that had captured the outer context waited 250 ms per block for its own slot. At
  full load that stalled flushes and cut ingest to 0.6x. `Run` now looks for itself on the stack before it waits.
- **No hedge at all for tasks that read objects** left a query waiting forever on a stalled node. They are hedged after 4 s.
- **Declared sizes are no bound.** A zstd frame with a 128 MiB window took a 2 GiB node to 2,478 MiB. Reserving inside the decompressor
  lowered that to 755 MiB.
- **The comparison of live heap with reservations** found group tables at 200 MiB for 108 reserved, and LogQL entries at 276 for 151. Both are
  now charged for their copies. Those were peaks, which include what is allocated during a collection; the test uses the median.
- **A refusal storm** took 40% of the processors at full load, because a refused batch is still uploaded. The jitter of `Retry-After` now
  grows to 12 s. The gain was not measured.
- **Counting only the waiters for slots.** In the 10-minute run, scans queued for working memory instead, so new ones were admitted. About one
  in six timed out after 2 minutes, and some got 429 only after a minute. The check now counts both queues. In 150 s on a busy machine, no
  refusal was late, but 28 of about 1,270 scans still timed out: those admitted share 5% of the slots. The long run was not repeated.

## Acknowledgement latency under overload

The target was a p99 within twice the idle one. It is missed. Three nodes with 4 cores each ran `bench overload` with phases of 8 s, once per
variant, two clusters at a time. The variants are in `9511b4f`. The idle p99 was 2.9 to 3.7 ms. The first pair had a busier host.

| At the start of a slice | Shared slots | p99 at 5x, ms | Investigations/s at capacity | At 5x |
|---|---|---|---|---|
| Nothing | 3 | 58 / 57 | 32 | 28 / 30 |
| Wait for a network poll, through a pipe | 3 | 27 / 29 | 30 | 32 / 41 |
| **`runtime.Gosched`** | 3 | 38 / 31 | 36 | 34 / 36 |
| Wait for a network poll | 2 | 15 / 14 | 24 | 26 / 21 |
| Nothing | 2 | 18 / 14 | 22 | 22 / 30 |
| 0.2.0, with its own investigation engine | | 36 / 27 | 182 | 70 / 14 |

0.2.0 had a p99 of 130 ms at capacity; at 5x it was lower because investigations had collapsed. Two slots halve the p99, still miss the target,
and cost about a quarter of the investigations, which matter more. The network poll gains little over `Gosched`, and on a node without idle
processors it could add 10 ms to each slice.

At `4b2be39`, with a faster engine, 10 minutes at 5x had no election, a p99 of 21 to 42 ms against 4.1 ms idle, and 195 to 289 investigations a
second against a capacity of 243.

**Wrong guess: garbage collection.** With `GOGC=off` and a limit of 20 GiB, the p99 was still 24 to 47 ms. The nodes used 11 of 12 cores with 9
slots, so work outside slots, such as RPC, JSON and refusals, fills most of the spare processor.

### Spare threads, slots for every step and kernel priorities

**The target is still missed: every variant that lowers the p99 also lowers the throughput of investigations, so none is kept.** Three
separate machines with 4 vCPUs switched variants every 10 s at 5x, which cancels the drift of the workload. Each cell covers four to six
periods. The idle p99 was 8 to 18 ms. The second engine is faster, so more of its time is outside slots.

| `GOMAXPROCS` | Slots | Other change | First engine: p99, ms; investigations/s | Second engine |
|---|---|---|---|---|
| **4** | **3** | | 44 to 61; 170 to 173 | 45 to 62; 274 |
| 4 | 3 | Every step of an investigation takes a slot | 27 to 30; 150 | |
| 8 | 3 | The same | 21 to 23; 142 | |
| 8 | 4 | The same | 21 to 29; 158 to 161 | |
| 8 | 4 | The same, and short steps go first (`9f940a1`) | 21 to 26; 145 | |
| 8 | 4 | None (`ed23127`) | 34 to 54; 179 | 34 to 52; 242 |
| 16 | 4 | None | | 33 to 62; 249 |
| 8 | 4 | Query slots have a kernel slice of 20 ms (`c62b199`) | | 36 to 43; 233 |
| 8 | 4 | They have nice 8 and a slice of 10 ms | | 22 to 37; 212 |
| 8 | 4 | They have `SCHED_IDLE` | | 19 to 24; 205 |

`SCHED_IDLE` restores the idle latency, so the delay is all waiting for a processor. It costs a quarter of the investigations, needs
`RLIMIT_NICE` to be undone, and would starve queries behind other processes. The likely reason for the loss is that prompt wakeups cost futex
calls and make smaller batches of messages and fsyncs.

**Wrong conclusion: spare threads are free.** They gained 5% with the first engine and were adopted. With the second they lost 12%. In about 30
rounds of 200 investigations each, they left the median p99 at 496 ms against 492, and raised the CPU time from 3.44 to 3.70 s.

### Scans that never completed

With investigations at 5x, 1 scan completed in 200 s and about 130 timed out. Most admitted scans waited for another node, so no local queue showed
them. A node now counts the reads that it is executing, and admits four while a higher class has the slots. In 10 minutes at `cd30796`, about 270
completed and 2 timed out. The worst 20 s had 335 investigations a second, against 401 at capacity and 412 in the best.

### Nested slots

The search of 32 stack frames missed a deeper callback, and one that had captured the context of a `ForEach` worker. `Run` now uses the
per-goroutine flag of `debug.SetPanicOnFault`. Not built: a mark in the context, which cannot tell a callback from a parallel goroutine, and
taking a request's own slot after 10 ms, which would oversubscribe the processors during slow scans.

### The memory table

It omitted the free lists of part writers, which could keep 816 MiB on any node, and about 400 MiB of process-wide parse caches. The lists are now
limited to 6% of the budget. The caches keep their size and are documented.

The comparison of the live heap with the reservations failed on busy machines, with up to 289 MiB for 118 reserved. A concurrent collection counts all that is
allocated during it as live. With stop-the-world collections and the same limits, that case had a median of 4 to 205 MiB, and passed every run.

### Full disks during an outage of the object store

Once flushes had failed for minutes, memtables reached their limit, and investigations got 503 because their results were refused. Results may now exceed the
limit by a sixteenth.
