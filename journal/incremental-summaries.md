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

