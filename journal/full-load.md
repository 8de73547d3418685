# Carrying the full load

All runs used 24 nodes with 4 cores and 96 shards. This file covers release 0.1.0, and `docs/scaling.md` has the current figures.

## Ingest

| Commit | Result |
|---|---|
| 322ab7a | The full load collapsed: acknowledgement p50 3.2 s, leaders changed, and the generator stopped at a sequence gap. Half the load cost 1.7 cores per node. |
| 5b0d362 | The full load held for 140 s at 1.7 to 1.9 cores per node, with stalls of up to 10 s. |
| f34462e | It held for 20 minutes at 2.1 cores per node, now with tier moves. |

These changes landed between the first two runs, so their gains at this scale are known only together:

- Senders follow a response header to the shard's leader, which removes one network copy of each batch.
- Raft defers commit announcements and follower applies (`replication-cost.md`).
- Merges keep log templates (`part-cpu.md`).
- Election timers stop while the Go run queue is delayed (`election-timeouts.md`).

The stalls of the second run came with refusals by the fairness window although there was one tenant. The window now shrinks only for another
tenant's sake. The third run had 9,121 refusals in 20 minutes; one of six generators alone had seen about 6,800 retries in the 2 minutes of the second.

**A wrong guess.** A constant acknowledgement p99 of 320 ms at half load looked like TCP retransmission. It was most likely the generator, which closed all
its streams in one burst and showed 552 ms against a server that did nothing.

**A false alarm.** After a backfill at 1.7 times the full load, the mover seemed stalled with 76 GB waiting and idle CPUs. Its tasks were verifying
uploads to simulators on saturated one-core machines, and a rewrite commits gigabytes at once. The backlog was gone 7 minutes after the backfill.

## Investigations

The first round of 200, at 5b0d362 with 3-minute windows, had not finished after 3 minutes, and ingest fell to a quarter. One node scanned
1.27 billion rows: windows under 5 minutes read raw points for every service, which no test at 40 services had exposed. `investigation-latency.md`
has the fixes. Every request now finishes, in 30 to 47 s, and the target of 2 s is missed.

The lesson is the order of work. The first investigation at full scale ran too late to change how summaries reach their home nodes.
`incremental-summaries.md` has the design that followed, and the later runs.

One later run was lost after 25 minutes, before any investigation, because a simulator machine disappeared with a 28th of the objects. Reads that needed them failed instead of
omitting rows. The run after it used 16 simulators to lower that risk, which probably slowed its cold reads.
