# A benchmark that shows where an investigation's time goes, on a bad day too

## Problem

Each full-size run needed a temporary patch that logged every step, and a script that read `/proc`. The benchmark had twelve small, independent incidents and
similar requests, so it could not show what a wide outage costs. Three of its figures also misled:

- The client retried a 429, so a refusal looked like a slow answer.
- The flags of one full-size run put the last minute of the baseline inside the incidents. Its 3 to 17% wrong answers said nothing.
- At three times the full load, 11 of 18 generators were up to 88 s late, which looked like lag of the store.

## Decisions

**Steps travel in `Server-Timing`.** Histograms cannot say when a node finished a step of a 0.3 s round, or why one request was last. A field of the report would
break its equal bytes under one snapshot. Logs would have to be collected from every machine. Only the header was built. It has durations, and no clock times, so the
client places them by assuming that half of the time outside the handler comes first. On 24 machines that time had a median of 7 to 9 ms, which bounds the usual error at 5 ms.

**`/metrics?collect=machine` has only the CPU and disk counters.** A round samples them at its start, when 90% of its requests have ended, and at its end. The whole
page computes statistics over the catalog, which would compete with the last requests. The saving was not measured. Disk bytes first came from `/proc/self/io`, which showed three
times those of the devices at the full load. They now come from `/proc/diskstats`.

**The client does nothing else during a round.** It opens connections and collects garbage first, and decodes afterwards. On 24 machines the last of 200 requests left
2 to 3 ms after the start. With about 3,000 requests in a period, the latest left 64 ms after it was due; latency counts from the due time.

**The ground truth depends on the request's window and time.** A cause is required, optional, tolerated or false. The first rules were too strict twice, which runs against
0.6.0 showed. Sparse services cannot show within 2 minutes that a wide fault has ended, so it is tolerated for 10. And a window that ends just before an onset shares
a 10 s cell with it. The threshold of 30 failures, from which a cause is required, is a judgment; it is model-labelled.

**Wide faults have their own topology.** The default fleet must stay comparable, and 22 scenarios gave the same bytes as in 0.6.0. At 4,000 services the deep graph has 14 levels and
scopes of up to about 250 services. The database, authentication, DNS and zone faults are in the scope of about 60, over 50, 80 and 97% of the services. The DNS and zone faults *lower* the
number of spans, by 20 to 40%, because failed requests omit their remaining calls. Retries are limited to 8 for each trace, so there is no retry storm that feeds itself.

**Requests for the first right answer are limited to two at once.** At first they started every second, whether or not the earlier ones had ended. On a starved cluster they
accumulated and added to the rounds' load.

**The generator simulates ticks in parallel.** More partitions cannot cure its lateness: each process simulates all requests of the fleet, and did so in one goroutine.
Three alternating runs, on a machine with a load average of 190:

| | One goroutine | Parallel |
|---|---|---|
| 5 simulated seconds of 12,000 services, 1/300 of the hosts, wall s | 9.7 / 12.7 / 12.8 | 3.6 / 3.6 / 4.6 |
| The same, CPU-s | 8.9 / 10.4 / 9.9 | 10.4 / 8.1 / 10.0 |
| 30 s of 40 services, all hosts, CPU-s | 1.44 / 1.46 / 1.38 | 1.54 / 1.52 / 1.43 |

So a process that keeps all spans pays about 5%, probably for one more copy of each.

## 0.6.0 in the new cases

Three nodes ran on a shared machine of 32 processors, with load averages of 35 to 200. **Wall times and refusals mostly reflect the CPU time that the nodes got**, which the tables state.
CPU-s include ingest. Each is one run, with `--nodes 3 --window 2m --baseline-ages 1h`, and 3 GiB for each node.

With `--scale 0.003 --services 160 --requests 50 --incidents 4`, and 2 to 7 cores. The second build, f8a12a6b, has the first standing analysis, and ran at the same time.

| Three rounds | p99, s | CPU-s | Correct, % | f8a12a6b: CPU-s | Its projections, % |
|---|---|---|---|---|---|
| `own` | 12.9 / 5.0 / 6.7 | 32 / 13 / 23 | 98 / 100 / 100 | 15 / 5 / 3 | 66 / 54 / 70 |
| `mixed` | 3.0 / 2.6 / 1.5 | 11 / 11 / 7 | 100 | 7 / 7 / 5 | 34 / 32 / 38 |
| `symptoms` | 0.6 / 1.1 / 1.4 | 4.6 / 4.4 / 5.3 | 100 | 5.5 / 4.3 / 5.1 | 0 |

With `--second-incident --burst-offsets 15s,45s,80s,120s`, each cell has the correct, wrong or lagging, and refused requests, and then the CPU-s. A dash is a round that was skipped for being late.

| Fault; services; requests; cores | −25 s | 15 s | 45 s | 80 s | 120 s | First right answer: scoped; fleet-wide |
|---|---|---|---|---|---|---|
| `authentication`; 160; 50; 4 to 9 | 43, 7, 0; 22 | 38, 12, 0; 23 | 49, 1, 0; 33 | 39, 6, 5; 69 | 50, 0, 0; 46 | 21 s; 21 s |
| `dns`; 160; 50; 1 to 2 | 50, 0, 0; 31 | 10, 10, 30; 54 | – | 2, 0, 48; 55 | 2, 3, 45; 60 | None; none |
| `shared_database`; 320; 200; 2 to 3 | 145, 0, 55; 54 | 44, 3, 153; 68 | 11, 0, 189; 54 | 58, 0, 142; 70 | 33, 1, 166; 78 | 54 s; 88 s |
| `zone_network`; the same run | 133, 11, 56; 81 | 22, 3, 175; 99 | 4, 0, 196; 79 | – | 4, 2, 194; 93 | 31 s; none |

The last two rows precede both corrections of the ground truth and the limit of two requests, and the first two precede the second correction. Asked alone after the DNS fault, 0.6.0
named the resolver in three of three requests, so that ground truth can be met. In the same DNS fault and with as few cores, f8a12a6b's ticks grew from 0.9 to 5.5 s and then all timed out,
and it refused 46 of 50 requests at 80 s.

The logged wrong answers were of these kinds:

- `no_anomaly` or `inconclusive` at 15 s, and a victim as the cause of a named symptom.
- A host instead of its zone. With three hosts for each service, only other services tell them apart.
- The healthy resolver as the cause of the database and authentication faults. `findRareTemplates` divides a count by the whole half hour before the onset, most of which is the gap after
  the backfilled baseline, so steady debug lines seem rare.
- An incident that had ended, or traffic that is said to have risen at the start of the live data. These were not diagnosed.

## What it does not show

- A regression that only an old baseline reveals, and incidents that ended hours ago: the earlier ones here are minutes old.
- A wide fault after a long healthy history. With several faults in one run, each has its predecessor in its default baseline.
- Callees that go on working after their caller's timeout, and faults that retries make worse.
- The wide cases at full size, which had not run when this was written.
