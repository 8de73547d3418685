# Overloaded investigations

During the zone outage of 0.4.0, 832,000 tasks waited for a slot. Turns rotated over calls, so a cheap investigation waited behind every scan, until its
epoch was too old for the rollups and it needed rows too.

## Design

A fixed budget or deadline would fail some pinned investigations for ever, and its error would not be retryable. So the row budget applies only during a
backlog and spares the two oldest, on which all nodes agree by the start time in the ID. The deadline spares an investigation that is alone. A rebuild
outlasts the read that began it, so retries make progress.

## Runs

`bench zone --cpus 0-3 --scale 0.005 --services 240 --incidents 6 --baseline-ages 1h --window 12m`, with a 90 s outage. Figures are the range of the p99
over 10 s periods, in seconds, and include the client's retries for a minute. Each row is one run on a shared, busy machine, and the analysis changed
between rows. With 200 users, the four cores were nearly saturated before the outage.

| Build | Users | Healthy | Outage | The minute after | Failed |
|---|---|---|---|---|---|
| 0.4.0 | 200 | 0.8 to 12 | 62 to 120 | 26 to 67 | 5, at the timeout of 120 s |
| The limits, without zones or uploads | 200 | 1.2 to 25 | 83 to 104 | 31 to 80 | 238 |
| With zones and uploads | 200 | 10 to 24 | 0.6 to 5.8 | 1.2 to 7.9 | 0 |
| The same, with costlier detection | 200 | 17 to 24 | 3.4 to 60 | 56 to 70 | 226 |
| With the oldest first, and early refusal | 200 | 2.6 to 3.6 | 1.0 to 14 | 24 to 80 | 45 |
| The same | 120 | 1.8 to 3.7 | 1.2 to 3.5 | 0.5 to 1.4 | 0 |

With twice the cores and 100 users, 0.4.0 did not collapse.

Without zones, the row budget refused 250 tasks, at most 4,600 goroutines waited on six nodes, and scans ended 30 s after the replacement. The latency
did not recover, because no capacity was left for the backlog. The limit of tasks was never reached.

The deadline with equal turns was a wrong guess. Each fleet-wide investigation used CPU time for 30 s, was cancelled and was retried: the deadline
sustained the overload, with almost no scan of rows. Giving the oldest every second slot, and refusing new ones early, cut the failures to a fifth.

## Open

With 200 users, the minute after the return is still overloaded, with one scan of rows in the whole run. Here the returning nodes bring work but no
cores, unlike a real zone; that explanation is not verified. Nothing has run at full load.

## One signal of overload

Four mechanisms reacted to timeouts: a limit after the first one, the workers' refusal after 25 s, its backoff, and the deadline. At the full load, the p50 was 15 to 60 s
before they acted, and the deadline also ended analyses that waited for the bucket.

| Option | Verdict |
|---|---|
| Limit by latency alone | Not built. It cannot tell a slow bucket from overload. |
| Refuse at the limit | Not built. Clients without retries would fail in an overload that ends within seconds. |
| Serve the newest request first | Not built. It starves some of a fixed number of clients. |
| **Queue at a limit while any node reports waiting investigations** | Chosen. The signal travels with the rollups' readiness polls. Refusals begin after one wait of 10 s. |

In the test's simulation of 2.1 times the capacity, every scoped request takes under 1 s, and the fleet-wide ones use the remaining capacity.
On six nodes with about a tenth too little capacity, analyses took 4 to 10 s instead of 10 to 25 s, and almost none reached the deadline. Clients still saw a p50 of
10 to 20 s, because they queue and retry: a limit adds no capacity.
