# 100 nodes on one machine

## Question

Does anything grow with the square of the node count, or assume a small cluster? Every node follows the catalog and can talk to
every other, so heartbeats, connections and fan-out were the suspects.

## Run

`epochstore dev --nodes 100` (200 shards) with `tiers: {hot: 4m, warm: 8m}`, on a 32-core AMD EPYC VM that other work kept at a load
average of 30 to 70. The load was `epochstore loadgen --start -12m --duration 14m --services 10 --incident full_release --onset -3m --verify`.
Each figure is from one run.

| Step | Result |
|---|---|
| First start until it accepts writes | 2.3 s; every node has 6 replicas and leads 2 |
| Idle | 4.1 cores in total; per node, median 0.04 and maximum 0.29; RSS median 42 MiB, maximum 103 MiB |
| Live load of 12,000 records/s | 5.5 cores; acknowledgement p50 3 ms, p99 19 to 40 ms; freshness p99 0.62 s |
| Memory after the backfill | RSS median 190 MiB, maximum 912 MiB; 18 GB of anonymous memory in total |
| Open files per node | median 34 when idle and 257 under load; maximum 533 |
| Record counts | exactly the 10.1 million acknowledged |
| Substring count over 3.0 million log lines in three tiers | 263 ms, then 2 ms |
| Investigation, with the start of the command | 1.0 s, then 0.6 s; it names the injected release |
| Admin compaction | 1.5 s |
| Investigation right after SIGKILL of the first node | 1.8 s, the same cause |
| All copies and replicas restored after that | 31 s, of which 30 s is `cluster.replacement_delay` |
| Stop; resume | 4.3 s; 3.5 s |

Nothing failed, and no node logged a warning.

## What we learned

- Idle cost is about 0.04 cores per node, which is small enough to leave.
- Connections are opened on demand. With clients that send to every node, a node held about 2.5 descriptors per peer, so a cluster of
  1,000 nodes needs a file limit above the common 1,024.
- The run exposed repeated reads in merges of backfill; see `cross-shard-merge.md`.
