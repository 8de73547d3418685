# Header-only followers

**Problem.** At the full load, 0.6.0 sent each batch to four followers: 940 of the 1,910 MB/s that 24 nodes received, and 1,180 of the 1,960 MB/s that they wrote. A commit needs three copies.

**Decision.** Two followers get whole entries, and the other two get headers of entries that are already committed. That halves the log traffic, and saves 9% of the machines' CPU time in a model.
With [the cheaper copies](fewer-copies-and-downloads.md), the disks meet their target, the network misses it narrowly, and the CPU time misses it by far.

## Options

| Option | Why not |
|---|---|
| Witnesses whose acknowledgements count toward a commit | A batch could be on fewer than three machines. |
| An erasure-coded log | It would save about 2 more cores of 60 (estimated), but needs all five acknowledgements and a new commit rule. |
| A removal waits for the flush of all header-only entries | It delays each drain by up to 40 s, and entries without an effect are never flushed. The remaining voters fetch the payloads instead. |
| A recovery truncates the log at the first lost payload | The other survivors would have committed entries beyond it. Restarting from the last flush uses an existing path, and states the gap. |
| A new leader fetches all its payloads at once | It was built, and dropped when the log came to keep flushed entries, which a leader rarely reads. |

## Results

`bench/writepath -scale 0.0625 -warmup 6s -duration 40s -environment "GOMAXPROCS=4 GOGC=300 GOMEMLIMIT=1400MiB"` ran five builds at once on 32 AMD EPYC cores, three times, with the data in memory.
The host withheld CPU time in the last two. All builds but 0.6.0 are e7bf4059 with changes switched off in the source. Every run stored exactly the sent records.

| Ratio to 0.6.0 | None of the changes | Header-only followers | All | Required |
|---|---|---|---|---|
| CPU time of the machines, modelled | 1.04 / 1.06 / 1.07 | 0.95 / 0.97 / 0.97 | 0.92 / 0.95 / 0.93 | 0.80 |
| CPU time of the processes | 1.05 / 1.08 / 1.08 | 1.00 / 1.03 / 1.03 | 1.00 / 1.05 / 1.02 | |
| Bytes between nodes | 1.02 / 1.03 / 1.02 | 0.70 / 0.70 / 0.70 | 0.62 / 0.63 / 0.62 | 0.60 |
| Of those, the log | 1.00 | 0.51 | 0.51 | |
| Bytes written to the log and to parts | 1.01 | 0.76 | 0.68 / 0.69 / 0.69 | 0.70 |
| Acknowledgement p99 | 1.00 / 1.06 / 0.94 | 1.22 / 0.81 / 0.97 | 1.16 / 0.97 / 1.03 | 1.2 |
| Stored bytes | 1.005 | 1.005 | 1.006 | 1.05 |

The first column is the cost of the other changes of 0.7.0, such as the standing analysis. Three further runs of 25 s had only 0.6.0 and all changes, on a disk:

| Ratio to 0.6.0 | Two runs | One node stopped for 300 ms of each second |
|---|---|---|
| CPU time of the machines | 0.89 / 0.91 | 0.92 |
| Bytes between nodes; written | 0.60 / 0.60; 0.66 / 0.66 | 0.61; 0.67 |
| Acknowledgement p99, ms | 39 against 39; 36 against 35.5 | 200 against 186 |

0.6.0 happened to merge twice as many small parts in those runs, which flatters their bytes.

## A wrong guess: a short stall timeout

A holder that stalls must not delay a commit, so the leader then sends the whole entries to another follower. The first timeout was three times the latency of a commit, and at most 50 ms.
On 24 machines at the full load, that cost 10% of the saving, and the log traffic was 549 MB/s. While the same cluster caught up, commits took hundreds of milliseconds, and **it cost 51% of the saving, just when the
machines were saturated.** Another copy helps only if one follower is slower than the rest. The timeout now follows the 96th percentile of the holders' latency. It cost about 1% of the saving in the
runs above, and 6% with the stopped node.

That run of 24 machines had an acknowledgement p99 of 130 to 190 ms, against 100 for 0.6.0 on other machines and without the standing analysis. The new timeout was not measured there.

## Traps

- **A header without its payload makes a resend a duplicate.** A recovery without the log used the survivor's newest stream table. It now uses that of the last release. The shard also continues above
  the survivor's last index: at the old index, the survivor would have released the lost entries as flushed.
- **Raft's commit index can be a later leader's** between a step and the next `Ready`. Payloads are removed by the stored one.
- **A header-only leader can need a follower for its first commit,** while the holders have compacted what that follower lacks. It then hands over to a holder. No test reaches this case.
- **Seven voters.** During two drains, three followers got only headers, and the removal of two holders then left two payloads among five voters. The model test missed it, and an independent
  test found it. Only a group of exactly five now has holders.
- **A body below 128 bytes stays whole,** since the header is as large. The older recovery tests have such bodies, so `header_only_test.go` has large ones.

The seeded model test counts the payloads after each repair. With the rule for removals disabled, it finds one copy among three voters. With either of the other two rules disabled, it passed its default seeds,
and only the tests of those rules failed.

## What remains

In a profile of the 24 machines, the Raft loop has 3.6% of the process CPU time, the log writer 2.4%, and applies 2%. Merges have 26%, HTTP with decoding 24%, and flushes 9%. So no further change of replication can reach
0.80. TLS, gateways and remote write were not timed.
