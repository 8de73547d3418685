# The CPU cost of replication

## Problem

In the first whole-cluster profile a batch of 33 spans cost about 1.6 ms of CPU time on five nodes. Decoding was 7% of that.
Socket system calls were about 20%, the Go scheduler 20%, the Raft loop 10% and `fdatasync` 9%. On the test machine (a Firecracker
virtual machine, AMD EPYC), one `fdatasync` costs about 250 µs of CPU time after an append and 100 µs after an overwrite. Each batch
caused three of them and about ten messages.

## What failed: pacing

The guess was that a pause in the Raft loop or the log writer would group more batches per system call. One run each, 18,000 span
requests on 32 connections, while other work raised the load average from 9 to 33:

| Variant | CPU-s per million spans | Acknowledgement p50, ms |
|---|---|---|
| No pause | 52.8 | 3.9 |
| Loop, 1 ms | 50.8 | 5.9 |
| Loop, 2 ms | 52.0 | 8.5 |
| Log writer, 2 ms | 55.8 | 8.4 |
| Loop 1 ms, writer 3 ms | 55.2 | 9.4 |

The latency doubled and the cost stayed. A likely reason is that 32 requests in flight, spread over 20 pairs of nodes, leave little to
group, and each timer is a wakeup of its own.

## Chosen: send fewer messages

`internal/consensus/deferral.go` holds messages back, which Raft cannot tell from network delay.

1. An append that only announces the commit index waits for the next append or tick.
2. Entries go at once to the follower that last acknowledged first, and every 10 ms to the other.
3. A follower applies once per tick.

On an otherwise idle 32-core machine, nodes on 16 cores, 5 minutes of the span corpus, runs alternating:

| CPU-s per million spans | `b26af16`, before | `3bfd1b1`, after |
|---|---|---|
| Default | 44.8 / 34.2 / 32.9 | 29.8 / 29.8 / 29.0 |
| `GOMAXPROCS=4` | 36.4 / 33.7 / 35.2 | 30.7 / 29.2 / 27.6 |

The median falls by 13%. The first run of the first column had a busy host. The three steps could not be separated: switched on one at a
time at a load average of 50 to 100, each gave 53 to 58, as did none of them. `GOMAXPROCS=4` seemed to gain 20% on that busy machine and
gains nothing on an idle one.

The cost: the third copy of an entry is up to 10 ms later, a stalled first follower adds up to 10 ms to a commit, and a read on a
follower can wait up to two ticks for a fresh cut. The catalog's group is exempt.

## Later: one append per tick

The second follower still stepped every append separately, 100 times a second per leader. Consecutive appends are now merged into one, which is
sent with the tick, or after 5 to 10 ms if the first follower has not acknowledged its entries. The third copy is therefore up to 50 ms
late. [Ingest CPU](ingest-cpu.md) has the gain of this, and of writing to the socket from the caller's goroutine.
