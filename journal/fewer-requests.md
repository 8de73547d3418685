# Fewer requests, and stock senders at their leader

## Problem

Ingest took about 0.9 of the machine CPU time of 0.6.0, and had to reach 0.8. In a CPU profile of 24 nodes at 30,000 batches a second, HTTP outside `ingest.Service.Write`
took 4.0 of 45.8 cores, or 134 µs a request. Two ideas were open: one request for all signals of an agent, and no forwarding for senders that ignore `X-Preferred-Node-Url`.

## What each option gains

`bench/writepath` ran five clusters of five nodes at once on 32 cores, at 1/16 of the full load for 30 s, without TLS. The table has the CPU time of the processes, as a ratio to an unchanged cluster
in the same run. The commit "Prototype combined requests, huge pages, direct writes and raw codes" has the variants, which the name of the executable selects.

| Variant | Three runs | Kept |
|---|---|---|
| Unchanged, a second cluster | 0.974 / 1.025 / 1.013 | |
| One request for each flush of a host: 0.4 of the requests | 0.944 / 0.962 / 0.933 | No |
| Senders ignore the leader | 1.010 / 1.113 / 1.096, and 1.2 of the bytes between nodes | |
| The same, and every fourth request opens a connection | 1.000 / 1.129 / 1.110 | |
| Huge pages for the heap, by `madvise` | 0.976 / 0.957 / 0.971 | No |
| Profile-guided optimization, with the profile of 24 nodes | 1.002 / 1.051 / 0.991 | No |
| Direct writes of part files | 1.002 / 1.012 / 1.001, and 1.2 of the disk reads | No |
| No zstd for bit-packed pages in merges | 1.019 / 1.004 / 1.002, and 1.09 of the stored bytes | No |

The host withheld up to a tenth of the CPU time in three of the six runs, among them the first of each column. On a busy machine, with three nodes at 1/40 of the load, combined requests gave 0.930 / 0.918 / 0.994,
forwarding 1.052 / 1.062 / 1.054, and huge pages 0.958 / 0.915 / 1.037.

## One request for all signals: not built

The prototype is a bound. It has no status for each batch, and its sender knows that a host's signals are due at one instant, as they are in the load generator. It saves no log entry, and the log's bytes stayed equal.
Batches that arrive together should already share an fsync through group commit; fsyncs were not counted.

The real agent sends each request of an application when it arrives, so it would have to wait for the others. We recorded the requests of five real agents for 15 minutes, each fed by the Go SDK 1.48 with about
7 spans and 27 logs a second per process. We then counted the requests that would remain after a wait, with one batch per signal in each, and assumed that heartbeats need no request of their own.

| Host | Requests a second | Heartbeats among them | Remaining with a wait of 10 ms; 100 ms; 1 s |
|---|---|---|---|
| One process, SDK defaults: spans 5 s, logs 1 s, metrics 60 s | 1.46 | 17% | 0.83; 0.81; 0.68 |
| Four such processes | 5.04 | 4% | 0.95; 0.87; 0.79 |
| One process, the generator's periods: 5 s, 5 s, 10 s | 0.73 | 32% | 0.59; 0.34; 0.27 |
| Four such processes | 2.10 | 5% | 0.62; 0.46; 0.42 |
| One process, only spans | 0.66 | 70% | 0.30; 0.30; 0.30 |

With the generator's periods the signals do arrive together, which we had not expected, but only because a new process starts its timers together. The SDK restarts the timers of spans and logs at each export, and
at each full batch. After 15 minutes, spans were 190 ms and logs 210 ms behind metrics, and logs 20 ms behind spans. We expect independent phases after some hours, but did not run that long.

So the generator would gain 4 to 7%, and a fleet with default settings would save a fifth of its requests or less, mostly heartbeats. The price is a second protocol with partial failures, a wait for every batch,
and signals that delay each other. A combined request for heartbeats alone would help hosts that lack a signal, and remains open.

The recording showed a cheaper gain. The heartbeat interval was 5 s, and an SDK exports spans a little over 5 s apart, so a heartbeat often went just before a batch. With 6 s, in a second recording of 7 minutes,
the five hosts sent 1.37, 5.00, 0.60, 2.11 and 0.53 requests a second: 0 to 20% fewer, and as many fewer log entries. An idle stream's watermark is up to 1 s older. The generator does not model this race, so no benchmark changes.

## Stock senders: end the connection

| Option | Assessment |
|---|---|
| Status 307 | Not built or measured. HTTP does not let a client remember it, so each batch would cost two requests and two uploads, which is more than forwarding. Senders would also need to reach and trust each node's own address. |
| A proxy that learns `X-Preferred-Node-Url` | Not built. It needs a configuration for each proxy, and cannot work with a Kubernetes Service. |
| End the connection, so that the load balancer selects again | Kept. The sender contacts no new address, and no batch is sent twice. |

From the second and third runs above, a forwarded batch costs about 0.3 ms and a new connection without TLS 0.13 ms, which is near the noise. In the benchmarks of `crypto/tls`, a server's handshake took 0.3 ms with ECDSA and 1.2 ms with RSA.
A connection ends after 16 forwarded batches, so the search adds a fraction to the cost that it removes, and nothing while a node is behind.

A sender without a load balancer would reconnect for ever, so each node raises the thresholds for a source that returns. The growth is linear: behind a random load balancer, a sender returns to a node k times with
probability 2^-k, so doubling would make the expected search several times longer. By calculation, a search takes about 2 × 16 batches for each node: 13 minutes on 24 nodes at one batch a second, and an hour at one in 5 s.
A new leader or a new connection starts it again.

The Collector 0.165 sent through a random TCP load balancer to three nodes with TLS, with two HTTP and two gRPC exporters and no retries. All four reached their leaders within 45 s, forwarding stopped, and exactly the 2,400 sent
records were stored. Prometheus, the SDKs of other languages and 24 machines were not tested.

## Huge pages: not kept

They gain about 3%, for every kind of sender, where the kernel's setting is `madvise`. Our runs had much free memory. A full node has 11 of its 16 GB resident, and there a page fault can wait for compaction, and the kernel
can refill pages that the collector has returned. That needs a run at full size, which has not been made.

## Other protocols

`bench steady --scale 0.1 --partitions 8 --duration 90s` gave f0d193fa and 0.6.0 the same load at the same time, on five nodes each, three times. That is 1/80 of the full load, on a machine with a load average of up to 90.

| Ratio to 0.6.0 | CPU time of the processes | Acknowledgement p99 |
|---|---|---|
| gRPC with gzip and TLS | 1.04 / 1.01 / 1.00 | 1.08 / 0.97 / 1.07 |
| Gateways, with 8,192 records in a batch | 1.07 / 1.13 / 1.15 | 1.10 / 0.97 / 1.07 |
| Remote write | 1.09 / 1.06 / 1.11 | 1.16 / 1.30 / 1.03 |

**None may get slower, and at this size two do.** In profiles of one more run with gateways, the new build took 80 CPU-s against 72. About half of the difference was reads of rollups for the standing analysis of 400 services,
and a quarter the scheduler's wakeups. Neither should grow with the rate, but no run at a real node's rate has confirmed that.
