# Faults at the full load

## Questions

One machine cannot answer these, because its nodes share cores and a disk: a failed zone frees processors for the others.

1. At the full load per node, with 200 users and a second tenant, do investigations and ingest continue while a zone is cut off or destroyed, while a
   node is slow, and after all nodes restart? If not, what binds?
2. With a disk per node, what do five voters cost against three in CPU and acknowledgement latency?
3. Do the scaled-down restart, catch-up and `bench zone` tests fail only on a saturated machine?

Nine four-core nodes at 3/8 of the load find the bottlenecks of one node and answer the second question. The targets are for 24 nodes, where a fleet-wide
investigation waits for the slowest of more nodes, so they are measured there.

[Scaling](../docs/scaling.md#failure-at-peak) has the results, and [five voters](five-voters.md) the second answer.

## Runs

The commands are those of [the sustained run](sustained-full-load.md), with tiers of 4 and 8 minutes and `--cases users`. Runs 1 to 4 had `--window 3m`.

| Run | Result | Causes, fixed before the next run |
|---|---|---|
| 1: 9 nodes, 0eddfa14 | Zone cut off: half of the investigations failed. Senders were 125 s behind, and 250 s after the return. | The congestion window fell to 8 batches. Nodes led 1 to 10 shards. Merges waited for remote reads for over half of their time. Lagging rollup replicas were replaced by row scans. |
| 2: 9 nodes | Restart: ingest caught up in 55 s, investigations never. Zone cut off: merges throttled ingest after 100 s. | Each of 150 refused retries a second pinned and screened first. Merge jobs interleaved, so none committed for 2 minutes. |
| 3: 24 slower machines | The main tenant fell 200 s behind without a fault. Restart: no investigation finished for 2 minutes. Zone cut off, with three voters: senders 229 s behind. | A lasting load was limited for 25 ms of harm. Coverage was rebuilt for each epoch, by 1,500 concurrent investigations. Summaries starved on a slow leader. Repairs copied 900 MB/s. |
| 4: 24 nodes, 68781714 | Ingest holds and everything recovers, but investigations miss their targets. | See below. |
| 5: 24 nodes, b189e697 | With `--window 6m`: the healthy figures, the slow nodes and the destroyed zone. | |

On idle 8-core machines, the scaled-down restart and catch-up tests pass at b189e697. The restart test still fails on a saturated one.
`bench zone` at scale 0.005 has no failure, and a p99 of 0.6 to 1.6 s after the return. But its first 50 s have a p99 of 9 to 17 s, and 548 of about 3,600
answers are wrong. The logged ones are fleet-wide and miss two or three of six causes, also before the outage. Neither is explained.

## Wrong guesses

- Deferring merges frees nothing, because a flush that is not merged within 90 s is uploaded.
- Handing over leaderships at 1.4 times the median load caused an election every 2 s. The threshold is 1.6.
- Searches for changes all ran on one node. Spreading them (e91256d5) left the p99 at 4 to 6 s.
- Run 4 scored a fifth of the answers as wrong. Seed 91 draws `card.network=diners` for two incidents, and a fleet-wide answer with short windows
  reports them as one cause that names both services. Run 5 used seed 92.

## What binds

1. **The CPU of an investigation.** Even healthy, the p99 is about four times that of 0.4.0, and explaining incidents takes 57% of the latency.
   A process gets about 2.4 of its 4 vCPUs, since the network takes a core per 100 MB/s. So 16 nodes have 38 cores,
   of which ingest needs about 31. Twenty investigations a second at 0.5 CPU-s need 10. No scheduling closes that gap.
2. **Overload is queued for too long.** The concurrency limit starts only at the first timeout, and the p50 is 15 to 60 s meanwhile.
3. **Catching up rollups.** After a zone returns, `buildFlushPartials` takes 25% of a returned node and 13% of the others, at the priority of ingest,
   while the returned nodes already lead shards. This probably causes the senders' 39 s of lag. Try moving leaders only to nodes whose rollups are current.
4. **Unknown, after a zone is destroyed.** Senders kept up for 70 s, then fell 45 s behind by the end of the run. The nodes' metrics of that period were not kept.

To review: a busy cluster waits up to 5 minutes before it replaces a failed zone's voters, so it tolerates no further failure in some shards for that long.
Counting the merge rate per task has no test of its own.

## Second series

Question of run 6, on nine four-core nodes at 3/8 of the load: why do senders fall behind 70 s after a zone is destroyed, and what do the nodes
do in the 2 minutes after a zone's return and after a restart? One machine cannot tell, because the suspected cost is that of the network.
All metrics are kept every 10 s, and profiles every 20 s.

| Run, with 75 users | Fault | Senders' lag, s | Investigations |
|---|---|---|---|
| 6: c81d467a | A zone is cut off for 3 minutes | 3, and under 1 after its return | 10 to 25 s each; normal 90 s after the return |
| | All nodes restart | 28, caught up after 43 s | Normal after 100 s |
| 7: with the new limit and leader transfers | A zone is destroyed; 7 minutes | 11, then at most 5 | p50 10 to 20 s; up to 12% fail in the first 2 minutes |

The rising lag did not recur, so its cause remains an inference. Each lag in these runs was one node whose memtables were full: it had won 8 or 9 of
36 elections, or its host withheld 1.5 of its 4 vCPUs. The six survivors got 13.7 cores, of which ingest took about 10.5.

| Found | Change |
|---|---|
| A replica became an owner as soon as its gaps were filled, but only its newest view is complete. Running investigations caused 31 to 94 scans of rows at each change. | It reports itself ready 15 s later. |
| The moves by age that had waited for the zone read 290 MB/s in the minute after its return, which is three cores of network. | They have a budget. |
| Eleven leaders moved within 10 s of the return, and each successor decoded the whole unflushed log. | A transfer follows the group's last voter move, the successor's rollups and a flush. The placement itself already needs only 35 elections of an ideal 32, and was kept. |
| 108 refusals a second each pinned and released a snapshot. | The limit precedes the pin. |

**The wrong answers of `bench zone`** depend on the onset time, not on the load or the fault. Two onsets gave 0 wrong of 1,037, and a third 18 of 25 fleet-wide
ones. There, a random log line with the word "release" preceded the onset by 6 s, and the faults that shared this trigger became one cause.
**Its slow first minute** is the explanation step, which took 1.1 to 1.8 s in the first 30 s of run 6 and 0.3 to 0.5 s later, with empty caches and the search for changes.

`slow_node_stalls_cluster` passed whole at c81d467a, with a p99 of 0.25 to 0.59 s beside the slow node, once the machine had the four free cores that it needs.

Question of run 8, on 24 nodes at the full load: with the symptom index, do the rounds of 200, 1,000 users and the count of error logs meet their targets,
and does the table of faults? A fleet-wide investigation waits for the slowest of 24 nodes and screens 4,000 dense services, which no smaller cluster shows.

## Run 8

24 nodes had `tiers: {hot: 4m, warm: 8m}` and 96 shards, beside 18 simulators and six generators. No node had AVX-512, and the HTTP path cost about 1.5 times as much
per record as in run 6. Ingest took 36 cores, and the processes never sustained over about 47. So the figures compare badly with earlier runs.

    W="--url URLS --scale 1 --seed 91 --baseline-ages 1h --start T --baseline-origin T+1h --window 6m --long-windows 6m"
    bench load $W --duration 44m --partition I/6 --max-backlog-bytes 10737418240
    epochstore loadgen --url URLS --tenant second --services 4 --hosts 12 --series-per-host 50 --logs-per-second 20 --spans-per-second 20 --start T --duration 44m --verify
    I="bench investigations $W --external-load --warmup 0s"
    $I --cases first,own,cold --repeats 1 --profile-dir DIR    # from minute 13
    $I --cases own,service,cold,default --round-interval 2s
    $I --cases sustained --users-duration 60s --users-period 20s
    $I --cases users --users-duration 24m --users-period 10s   # with the URLs of two zones

[Scaling](../docs/scaling.md#failure-at-peak) has the results of the faults, and its version at 3642707b all tables of runs 4 to 8. The store ended with exactly the 12.9 billion acknowledged records, and those of the second tenant.

| Minute | Event | Observation |
|---|---|---|
| 6 to 11 | Only ingest | About 65 elections, from noisy speed weights. The next build had none in three such minutes. |
| 13 | Rounds | A round of own windows cost about 70 CPU-s. The index dismissed nothing, because the baseline was under 20 minutes old in a young tenant. |
| 20 | A host withheld 1 to 1.8 vCPUs of a node with six shards for 50 s | **Senders fell behind by a second each second, to 60 s**, while 23 nodes refused nothing. This is the likely cause of run 5's rising lag too. |
| 21, 24 | The slow nodes | The cluster had not recovered before the first. During the second, the p99 stayed at 37 to 57 s after the node was degraded, which is unexplained. |
| 26 | All nodes restart, on the new build | The catalog still had speeds above 1 from the old one, so a node led nine shards. A third of the nodes refused batches. Requests were stopped after 4 minutes. |
| 37 | Rounds | The index works, and a round costs an estimated 25 to 35 CPU-s. Explanation and evidence take over half of the latency, and the queues are on one to a few nodes. |
| 41 | 200 users | The relief of saturated nodes cascaded, until four nodes led 38 shards. Up to 40% of the requests failed without a fault. |
| 43 | A zone is destroyed, 40 s before the end | The others ingested 3.9 of 4.9 million records a second. Senders were already 50 s behind, so this is no fair measurement. |

**A wrong guess.** Lowering a saturated node's speed after 4 s (1d8ca9f8) assumed spare capacity elsewhere. Each reduction lasts 10 minutes, and a fast node fills its memtables
before its load counts as saturated. Now at most a quarter of the nodes are relieved. That has only a unit test, and no run shows a gain from the relief itself.

The cut of 3 minutes was dropped, because 16 of these nodes cannot ingest the load. So the changes for a returning zone have run on no separate machines.

What to try next: limit a node's leaderships by its memory, treat refusals as saturation, and stop merges and moves on a node that refuses batches.
