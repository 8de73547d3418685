# Rollups through restarts, backfills and the loss of a machine

This extends `rollups.md`. Unless stated, each figure is one run on a shared AMD EPYC machine whose load was 40 to 200, so compare only within a row.

## The slow first round was no restart problem

At 1/100 of the load, the first 200 investigations after a restart took 9.0 s and 133 CPU-s. The guess was that the restart lost rollups. The metrics
of a repeated run showed otherwise: no gap after the restart, and then 602 incomplete replicas and 5,659 row scans from the first request on.

A gateway's batches spread over all shards. In a backfill, successive points of a counter are milliseconds apart and reach different epochs out of order,
so nearly every service had a gap. Gaps older than 8 days were rebuilt only after a read, and until then `incomplete_partitions` omitted them. Each
request scanned the cold baseline for itself, and their rebuild, at merge priority, stored nothing in 30 s.

| Option | Verdict |
|---|---|
| Correct a cell when a late point arrives | Rejected. It needs each series' history to any depth, and the extreme rates have no inverse. |
| Cache scans by aligned time and rows | Rejected. The cache has 0.3% of the node's memory, and the rollups are that cache already. |
| Rebuild the gaps of single services at any age | Chosen. They come from new points, so their cost follows ingest. |
| A read of whole partitions rebuilds its gaps itself, in bounded steps, while the others wait | Chosen. 20 concurrent reads of one gap cause one scan. |

A read of single services still scans only their rows, now with one scan for adjacent grids. A read also combines its epoch's view with the newest one.
That broke count queries for five minutes, because they clipped their range to the first view's extent. The random histories found it.

With both, the first round took 15.5 CPU-s and no row scan; the next took 9.4. That build also has a cheaper health screen. On 16 vCPUs of a
quieter machine, three runs of 39535c1 had a p99 of 1.34, 1.49 and 0.97 s, with 19, 22 and 13 CPU-s. A third of their answers were inconclusive for coverage.

## Restarts

Even a clean restart forgot the newest point of each counter, so the next point of every service made a gap. A crash also lost up to 2 minutes of cells.

| Option | Cost at full load | Verdict |
|---|---|---|
| Checkpoint every few seconds | 130 files per node each time, and their merges | Rejected |
| Summarize the flushes since the checkpoint again | Up to 600 million rows, an estimated 200 CPU-s | Only for what the journal lacks |
| Append the compressed partials, as received, to a journal; store the counters in the checkpoint | 0.9 MB/s and 4 MB per node | Chosen |

Five nodes on 6 vCPUs at 1/100 of the load, with ten fleet-wide requests every 3 s from the moment that all were ready:

| All nodes | Row scans | Gaps end after | Slowest first request | CPU-s in 21 s |
|---|---|---|---|---|
| SIGKILL, before | 691 | 15 s | 1.59 s | 39.9 |
| SIGKILL, after | 0 | There are none | 0.69 s | 29.5 |
| SIGTERM, before | 675 | 15 s | 1.35 s | 34.7 |
| SIGTERM, after | 0 | There are none | 1.03 s | 27.0 |

The builds differ in other changes too; their CPU time before the restart was equal.

The first version synced nothing, on the assumption that a rename orders the data before it. Nine of nine power losses left a damaged manifest, and all
rollups were rebuilt. A checkpoint now syncs its new files and the manifest, and the journal is synced every 3 s.

A review found a wrong answer that predates this work. A replica that attached to the very next epoch put its gaps on the older epoch's view, and their
rebuild added the newer rows to that snapshot. I had read the same lines and judged them merely conservative. The random histories now stall sealing.

## A restart at full load did not recover

One restart of all 24 nodes was clean. After the next, the replicas fell behind the memtables, and the cluster had not recovered when it was wiped
20 minutes later. The runs at 1/100 of the load had spare cores, and hid all of this.

| Cause | Change | Gain |
|---|---|---|
| Each 8 s of catch-up decoded whole 30 s flushes, at 0.65 of real time | A flush is summarized once for all its epochs; leaders summarize each epoch unasked | No figure. Beside the rebuild and a backlog of batches, catch-up still ran at 0.45. |
| The lag became gaps, and each owner decoded nearly every block to rebuild them | A block is summarized once for all owners | 24 nodes on 6 vCPUs, alternately: 81, 81 and 51 CPU-s became 37, 28 and 30. At full load, 0.25 became 0.8 to 1.4 MB/s. |
| The rebuild ran as an investigation in 37 slots, and the merge backlog grew by 8 GB a minute | It has the lowest priority, and pauses while a replica lags by 5 s | Not measured at full load |

With the first two changes, one rolling restart of all 24 nodes at full load rebuilt nothing and scanned no rows. All replicas were current about 50 s
after it began. A crash of all nodes was not repeated.

## Losing a machine

Five nodes on 6 vCPUs with 30,000 rows a second in each shard. SIGSTOP silences one, and five fleet-wide requests a second go to the others.

| Cost | Finding | Change |
|---|---|---|
| Failover | Every replica needs the silent leader's last second. After the 1.5 s timeout, a follower decoded its whole memtable to summarize it. | It decodes only that range. The slowest request fell from 2.8, 2.6 and 2.6 s to 2.0, 1.6 and 1.8 s, by this change alone. |
| Standby | No row scans; latency is normal from the fourth second. | None |
| New replica | Its copy took turns with all investigations as a tenant of its own. | A standby fills at merge priority. No figure of its own: the slowest request during the fill took 0.6 s. |
| Balance | The busiest of 24 nodes owned 30.7 of 512 partitions, and of 100 nodes 11.7 (means of 50 draws). | Swapping owners with standbys gives 22 and 6, and moves no data. |

A read of raw unflushed rows still waits until the successor has decoded the memtable on one core, about 1 s here.

At full load (488e7ec), the p99 of successive 20 s after a machine was destroyed was 6.0, 3.1, and then 1.2 to 3.9 s. No read needed rows in place of
rollups, and the new standbys were complete within 20 s of their assignment. In the first seconds, 237 batches waited for slots ahead of 87 investigation
tasks. Two of the three later peaks coincide with bursts of moves to the cold tier.

## Long windows and cold baselines

Five nodes on 26 idle vCPUs, 4,000 services, 12 hours of data, empty caches. To fit the time, the generator exported metrics every 2 minutes and 2,000
spans a second in all, and its six incidents were in services with as little as one request a second. Three rounds of 200 requests, a fifth fleet-wide:

| Windows | p99, s | CPU-s |
|---|---|---|
| 5 to 15 minutes, cold baseline | 0.86 / 0.74 / 0.70 | 16 to 19 |
| 1 hour | 0.97 / 1.02 / 1.04 | 24 to 25 |
| 6 hours | 1.73 / 1.78 / 1.49 | 37 to 44 |

36 times the length costs 2.4 times the CPU, for the finer cells at each edge. This run says nothing about accuracy: 27 to 41 answers of a round
differed from the ground truth, probably because such incidents have too few requests, and they were not examined. With 120 services and incidents at
2 requests a second or more, all 1,200 answers of these cases were correct. Services of real size add the raw reads of their incidents.

## Cardinality

Three nodes on 8 vCPUs, with 200 requests in flight.

| Workload | Bottleneck | Change | CPU per request |
|---|---|---|---|
| 50,000 pods of 30 s | Two change searches for each pod; requests that waited for a slot held 10 MB of decoded cells each, until 3% got 429 | Exact bounds skip the searches; no yield after a scope's last service | 77 to 37 ms |
| The same | Clearing the unused cells of each pod, 9% | Only used cells are cleared | No figure |
| Unrelated windows on four days, 12 services | A healthy leaf service joined traces to look for callees, 60% | Not if the tenant's other services name their calls | p99 10.1 to 3.5 s |
| The same | 500 empty partitions, each with a cache lookup for every chunk, 14% | They are skipped | With the row above |

With the health screen's and coverage's changes too, alternating on a machine that ran three of these workloads at once:

| p99, s | b97d4dc | 39535c1 |
|---|---|---|
| 50,000 pods | 8.3 / 7.8 / 7.0 | 1.03 / 1.02 / 1.02 |
| 20,000 services | 5.7 / 6.0 / 5.2 | **2.55 / 2.37 / 2.39** |
| A unique metric label | 1.44 / 1.42 / 1.42 | 1.00 / 0.89 / 0.91 |
| Unique log templates | 1.32 / 1.17 / 1.45 | 0.89 / 0.81 / 0.75 |

20,000 services miss the target of 2 s, because 40 requests each test all of them. Unrelated windows had 0.77 s at 15 minutes, 0.51 s at 1 hour, 0.99 s
beside scans and, in another run, 0.68 s at 6 hours.

## Cost at full load

Rollups take 7.5% of the nodes' CPU time, which is 2.5 cores or 0.5 µs a record, and 12% of their allocation. Summarizing at the leader is 52% of that,
merging 25% and applying 11%. They send 4.5 bytes a record, 2.6% of all RPC payload. They are not why a backfill reaches only 1.3 times real time:
ingest takes 33 of the 45 cores that the machines leave, and without rollups the ratio would be 1.5.

## Not done

- A fleet-wide request still rebuilds a gap at the priority of investigations. At full load, a gap of minutes takes it minutes.
- The journal and the manifest are outside the disk limit.
