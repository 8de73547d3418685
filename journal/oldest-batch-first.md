# The oldest batch first

## Problem

A leader at a limit refused whichever batch arrived, and each refusal cost up to 12 s of jitter. A stream sends in sequence, so unlucky streams fell behind without bound: after a zone outage at
the full load, the mean backlog fell to 7 s while the largest lag rose to 277 s. Every late host makes verdicts inconclusive.

## Options

| Rejected, and not built | Why |
|---|---|
| Hold all waiting batches in a queue by age | 11,000 open requests on a node, for longer than the timeouts of stock senders |
| Reorder only the queue for CPU slots | The memtables and the sustained rate would still refuse at random |
| Adapt a minimum age to the refusals | One more controller, with seconds of dead time |
| Rank by age divided by the largest age | One host with a wrong clock flattens all others |

Each limit is now a ramp, the *pressure*, from 0 to 1, whose middle is near the old threshold. A batch passes if its priority is higher. That is 0.5 at the tenant's
mean lag, and 0 and 1 at 10 s less and more. There is pressure only while work is queued, and the mean lag is the only state.

`TestDeficitDelaysAllSendersEqually` models 2,000 streams for 4 minutes. A refusal costs no capacity in it.

| Policy | Capacity of 93%: largest and mean lag | Idle | Attempts a batch | Capacity of 60% | Attempts |
|---|---|---|---|---|---|
| One threshold, 12 s of jitter, as in 0.6.0 | 130 s, 14 s | 0 | 1.35 | 205 s, 93 s | 2.1 |
| One threshold, 1.5 s of jitter | 131 s, 14 s | 0 | 2.7 | 189 s, 93 s | 5.9 |
| By age; retry when the batch has the mean lag | 26 s, 16 s | 1% | 1.38 | 99 s, 93 s | 1.9 |
| **By age; retry after half of that time** | **22 s, 14 s** | 0 | 1.65 | **99 s, 93 s** | 2.3 |

Less jitter alone, the obvious fix, does nothing but double the attempts. The third row was my first version. The mean lag includes the delays of the retries, so waiting for all of it
feeds back and leaves the leader idle. The growing jitter remains for 503, configured rates and batches of unknown age.

## Backfills

An age of 5 minutes cannot define a backfill, because a live sender lags that much after a long outage. Records that are 5 minutes older than their stream's first batch can. A backfill has
priority 0 and is decoded in the class `read`. Refusing it while the node is behind was rejected: it would stop and start an import on an idle cluster.

Three nodes with two processors each, on a machine with a load average of 80 to 120; one run each, at different times. One tenant asked for two investigations a second, and another imported at full speed.
The builds differ in much else, including the standing analysis, so this is not the gain of this change alone.

| | Investigations alone: p50, p99 | Beside the import | Imported points a second |
|---|---|---|---|
| 0.6.0 | 0.17 s, 0.60 s | 3.7 s, 7.2 s | 130,000 to 235,000 |
| New | 0.07 s, 0.25 s | 0.24 s, 1.0 s | 60,000 to 220,000 |

An import still slows investigations, probably through its replication and flushes. Converting JSON and deriving a source still run in the class `ingest`.

## With CPU quotas

The check `zone_outage_starves_some_senders` cuts off a zone of six nodes, whose quotas it derives from their unthrottled CPU time. On a saturated machine, that gave 0.22 to 0.26 cores instead of
0.40, and no build caught up. Each row is one run.

| Build | Quota, cores | Largest and mean lag, without the zone | About 100 s after its return |
|---|---|---|---|
| This one | 0.40 | 16 s, 3 s | 5 s, 0 s. **It passes,** with exact counts, but the deficit was small. |
| 0.6.0 | 0.25 | 78 s, 53 s | 178 s, 76 s |
| 0.7.0 in progress, without this change | 0.22 | 80 s, 60 s | 182 s, 120 s |
| The third policy above, at the same time | 0.23 | 80 s, 67 s | 152 s, 126 s |

The last two had a standing analysis that failed expensively under lag, and took up to a quarter of the slot time. Nothing here was measured on separate machines.
