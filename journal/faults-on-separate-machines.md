# Faults on separate machines

## Question

The fault suite runs on one machine, where a killed process keeps its page cache and a partition is a proxy. Do the promises hold
when unsynced writes are really dropped and packets are really lost?

## Run

Commit 6469ba6 (the replacement machine ran 5b0d362), for 31 minutes. Five nodes on virtual machines with 2 cores, 2 ms apart, with data hot for
2 minutes and warm for 2 more. A sixth machine ran the object store simulator, the 1/100 load with `--verify`, and
`test/fault/cmd/promisecheck`.

| Fault | Count |
|---|---|
| Power loss of one machine, which drops its unsynced writes | 9 |
| Power loss of all machines | 5 |
| Of those, with one machine destroyed and replaced by an empty one 10 minutes later | 1 |
| Partition, 12 to 40 s (one of them cut two nodes off from the clients and the object store) | 11 |
| One-way partition | 7 |
| Pause for 10 s | 2 |
| Clock 3 hours ahead for 30 s | 1 |
| Full disk for 45 s | 1 |

## Result

| Check | Result |
|---|---|
| History | 294,627 acknowledgements, 14,732 repeated batches, 4,010 snapshots, 19,356 repeated reads; no violation |
| Load | 55.8 million points, 7.0 million spans and 26.6 million log lines acknowledged; the store has exactly those, after 167,822 retries |
| Acknowledgement | p50 8 ms, p99 86 ms, maximum 45 s |
| Pinned reads | p50 10 ms, p99 2.2 s, maximum 45 s |

The maxima are from the power loss with a destroyed machine, where restarted replicas wait 30 s for the silent voter
(`lost-and-old-disks.md`), and from the 40 s partitions.

A single fault delayed acknowledgements by about 2 s. A client that was itself cut off from a node waited for its own 15 s
timeout before it tried another.

## The independent checker

`test/promises`, which shares no code with the first checker, ran for 7 minutes on the same machines at commit abfc363, beside the 1/100 load. Data
was hot for 20 s and warm until 60 s, and leases lasted 150 s. The faults were two power losses of one machine, one of all machines, a partition,
a one-way partition, a pause and a destroyed machine.

It found no violation in 79,012 stored batches, 15,236 recognized retries, 517 audited snapshots and 180,578 compared stream prefixes. Staleness was at most
0.69 s in normal operation and 13.2 s under faults. The load was counted exactly once.
