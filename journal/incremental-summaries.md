# Getting summaries to their home nodes at 4,000 services

## Problem

At full load, 200 investigations took 30 to 47 s (`full-load.md`). A shard has about one host of each service, so the summary of a flush
or a memtable has one row for each host and series: it is as large as the data. Each home node cached a minute under the set of parts and log
ranges that overlapped it. That set changes with every epoch for the last two minutes, so every epoch fetched them again.

Per node, that is about 9 million rows for 2 unmerged minutes, against 2.7 million for all 32 merged minutes of both windows. These are estimates
from 2,500 hosts, 167 services and 500 series.

## Options

| Option | Verdict |
|---|---|
| Route sources by service, so that a shard aggregates | A source is a host and can have several services, and the mapping is a released format. Not built. |
| Merge on the node before sending | A node leads 4 of 96 shards, which is 0.6 hosts of each service. No reduction. Not built. |
| Compare metrics only up to two minutes before the window's end | It would miss the newest faults. Not built. |
| Cache each flush's decoded pieces on the home node | About 430 MB per node, and a merge of all of them for each epoch. Not built. |
| Leaders push each flush to the home nodes | Needs delivery state and recovery, although it only fills a cache. Not built. |
| Home nodes add the flushes between two epochs to the earlier summary | Chosen. |

## Design

Summaries are sums, minima and maxima, and a rewrite does not change an epoch's rows. So the rows of epoch E that were in parts at its seal are those of
an earlier epoch plus the flushes in between. That boundary is a function of the epoch, so all home nodes ask the leaders for the same log ranges and
share their summaries. Retention and imports break the rule; the catalog notes both, outside its replicated state, and a home node then reads all parts.

- A cached minute keeps up to 4 versions. With one, requests pinned half a second before the background update could not use it.
- Versions replace each other in one cache entry. As separate entries they would have evicted the baselines in about 95 s.
- A window that ends inside a minute never uses that minute's metric series, so the memtable only counts those points.
- For busy tenants a background task makes the same update every 2 s. It is a pull through the same code as a request, so a failure costs only time.

`TestUpdatedSummariesEqualFreshOnes` compares a node that has seen every epoch with an empty one, under random flushes, rewrites and expiry.

## Results

| Cluster | Version | Windows | p99 of 200, repeated rounds | Empty caches |
|---|---|---|---|---|
| 24 nodes, five sixths of the full load | Release 0.1.0 | 15 min | 47 s | 30 s |
| 6 nodes, a quarter of the load, 12 GB unmerged | 3fc0a7e: this change, coverage on leaders, metric windows | 9 min | 1.8 to 2.5 s | 17 s |
| 24 nodes, full load | cb2cca4 | 6 min | 2.4 and 2.8 s | |
| 24 nodes, full load | cb2cca4 | 15 min | 1.2 to 2.5 s | 18 to 19 s |

The release's 47 s followed one request on emptied caches, so it is not a fully warm figure. These changes were not measured one at a time on a cluster.
Coverage has its own benchmark, and `metric-windows.md` its own figures.

On the 6 nodes, an empty-cache round spent 22% of all CPU time decompressing stored summaries, and 18% in S2, compressing them for the network and back. Parts now send them as stored.

## What is still missed

- **A cold baseline.** I expected about 5 s from the CPU cost. But in the first 5 s of that round, query code took 1.7 CPU-seconds per node. Four rounds or fleet-wide requests and two scoped
  requests read 28 GB from the object store in 100 s, which is 17 MB/s from each one-core simulator.
  After the load had ended, opening every part of the baseline read 155 MB in 0.8 s, and one fleet-wide request then read 3.7 GB more in 12 s, with 254 tasks sent again and 172 CPU-seconds.
  So summaries dominate, at about 60 KB for each service and minute. Parts of one minute repeat every key, and a task that is sent again reads its objects again; the two were not separated.
  Next: do not hedge summary tasks on objects, and store a window's summaries together, apart from the rows, so that keys are written once.
- **A round after a pause** (4.4 s). Screening is most of it. Spans and logs are compared again for each pair of windows.
- **Continuous rounds after the loss of a machine** degraded after 3 minutes; `docs/scaling.md` has the symptoms. Each round pins new epochs for 2 hours, which the 24 GB disks could not hold.
- e22a559 made decoding merged summaries 28 to 35% faster and single flushes 26 to 47% slower. All figures of cb2cca4 include it.

A trial round at minute 6 of the final run took 19 s. It overlapped a second tenant's burst, which drew 650,000 retries per generator, and its windows were mostly empty, so nearly every scope
looked anomalous. The two effects were not separated.
