# Gradual backpressure

0.7.0 has [deleted](one-load-signal.md) merge urgency and the limit by rollups.

## Problem

After a zone outage at the full load, ingest fell to zero for 2.5 minutes. Merges got 0.15 cores per node and needed 0.19. Five minutes later, a gate
refused every batch of the large tenant, and investigations took the freed processors.

## Options

| Option | Result |
|---|---|
| Refuse a random fraction of the batches that grows with the backlog | Not built. It refuses a live load that merges sustain, and favors senders that retry quickly. |
| A limit from the backlog's size and age alone | Not built. Recent parts are merged before old ones, so one old job would look like a slow cluster. It is the first estimate of a new planner. |
| **A multiple of the measured rate of merges, which falls with their wait** | Chosen. A load below that rate is not refused until the backlog would take 5 merge delays to drain. |
| The largest rollup lag of any node | Not built. One slow node would limit the cluster. |
| **The median lag as of each node's last advance** | Chosen. Rollups that wait for an unreachable shard limit nothing. |

The limit is in rows, which both the catalog and a leader know, and uses the replicated token bucket of the configured rates. Flushes need no estimate:
the limit on memtables already admits what each flush frees.

## Results

Three nodes with one processor each received a backfill at full speed, with a merge delay of 10 s, at a load average of about 60 on 32 cores. Each cell is
one run, so the differences between the two new versions are uncertain.

| Version | Lowest rate in 5 s, thousand records a second | The same beside 48 investigating users | Backlog growth of the flushed MiB, from 40 to 120 s |
|---|---|---|---|
| 0.4.0, measured earlier | No stop | 0 for 55 s | |
| The wait ignores the oldest 64 MiB per node | 34 | 17 | 266 of 498 |
| **Only the time to drain ignores them; merges count as at least a quarter of the flushes** | 58 | 47 | 154 of 604 |

The first is the commit "Admit ingest at the rate that merges and rollups sustain". It reacted up to 45 s late. By then the jobs were large, none had
committed, and so the measured rate was near zero.

The rate still varies tenfold in these runs, probably because a few jobs are the whole backlog, and one commit ends the limit. In the simulation of `internal/pacing`,
with a commit every 30 s, it settles between 2/3 and twice the rate of merges. The limit for rollups was tested only there and with given lags. Nothing was measured at the full load.

The CPU guarantee of merges ends at 45%, because flushes have none, and get what the guarantees leave. Its gain was not measured alone.

## Other waits of merges and moves

- An upload that made any progress held a merge's memory, which is 70% of its class. It now has a timeout, and the node then defers uploads for a minute.
- Merges of cold parts need the bucket, so they have their own slots. They still share the memory of merges.
- Moves between disks queued for that memory. They now take turns with repairs.
