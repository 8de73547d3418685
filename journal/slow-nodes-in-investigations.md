# No investigation waits for the slowest node

## Problem

At the full load, 0.6.0 answered a round of 200 in 8 to 12 s, and a prototype of the standing analysis with a tenth of the work still took 2.4 to 12.5 s. Some of 24 machines
always lose a third of their CPU time, and each step waited for the worst node that it asked. Nearly half of the requests are about healthy scopes, which stay searches. Those
made five steps in a row: screen, coverage, details, changes and bounds.

## Method

A shared machine at a load average of 100 to 300 gave no usable latency. So `TestHealthyScopesTakeFewRoundTripsAndWaitForNoSlowNode` runs six nodes in virtual time, where
computation is free and a round trip takes 10 ms. It sends 40 requests about 280 healthy services, and then delays all that one node sends by 500 ms. Times omit the two
commits. **It counts waits, and says nothing about CPU queues.** No cluster with nodes at half speed was measured.

| Build | Median, ms | With a slow node: median | p90 |
|---|---|---|---|
| 78cca3b8, with the reads of 0.6.0 | 42 | 850 to 1,530 | 1,150 to 2,670 |
| Early hedges, prefetched coverage, reads ahead | 21 | 61 to 530 | 570 to 980 |
| A budget of 512 hedges instead of 64 | 21 | 520 to 540 | 570 to 1,080 |
| A follower answers for coverage from its own replica; smaller views are prefetched | 21 | 50 to 99 | 110 to 570 |
| Pooled calls on the owners; one hop less for changes; an earlier first hedge | 21 | 21 to 71 | 71 to 120, once 600 |

The ranges are over the slow nodes of one or two runs. The second row has three changes that were not measured apart.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| Coverage without a fan-out | Two evaluators per partition derive its view at each seal, while it has requests. A request makes one hedged call of them. | Pinning an older, prepared epoch breaks the promise that a snapshot holds all that earlier ones held. The record's coverage is up to 15 s old. Sending every node each epoch's summary is an estimated 20 MB/s, and classifies 180,000 origins twice a second also without requests. |
| Which nodes evaluate | A rendezvous hash, in two zones | The shard's leader, as before: leaderships now move with the load, and a new evaluator reads whole tables. |
| When to hedge | After 20 ms, and twice the time of the first two thirds of the calls, or of the usual call of that method. Not while half of the nodes have a queue. | A fixed delay cannot tell a heavy call from a slow node. Avoiding a node that has lost a hedge sends seconds of reads to cold caches after a stall of 30 ms. |
| One round trip for a healthy scope | The record predicts the scope, and the later reads start at once. A stage takes such a result only for its own arguments, so results are unchanged. Details wait for coverage, so there are two. | One combined step on the owners would repeat the logic of five stages. |
| Bulk work on the wire | A fourth connection for the calls of queries and investigations | Priorities within one connection cannot pass bytes that the socket has. Its gain was not measured. |
| The symptom index | Deleted, with its refresh. Fleet-wide requests are projections, and the record has the callees, the callers and the tenant's size. | A healthy scope of hundreds of services, and a fleet-wide search, now screen every service on their own timeline. That cost was not measured. |

The pending times of a shard took 20% of the CPU time of `BenchmarkCoverageRound/agents/fleet_new_epoch`, because each cut cloned and replayed all streams through pointers. They now
come from contiguous, incrementally replayed states. A warm round took 10 CPU-ms a request instead of 25, in one run each on the busy machine.

## Wrong guesses

- **The hedge of coverage did nothing at first.** It reached a follower, which asked the slow leader for the history. Its unit test had blocked only the first of the two methods.
- **A budget of a quarter of the calls seemed ample.** A burst makes all its calls before its first hedge, so the tokens that it earned overflowed a bucket of 64.
- **One budget for all hedges** let a saturated object store get 113 requests for 48 reads. The store keeps its own.
- **Asking every 20 ms whether to hedge** looked free. After a restart of 24 machines, calls waited for seconds, and the lookups of their standbys took 1.3% of all CPU time. The interval now grows, and the lookup is done once.
- **A hedge after 40 ms for reads of rows** made cold standbys repeat the owners' scans. It is now 200 ms. Neither correction was measured on separate machines.
- **The old rule omitted hedges while the coordinator had a waiter,** which it has in every burst.

## On 24 machines

Both runs preceded the last two rows of the table. In warm rounds with own windows, healthy scopes had a median of 0.5 s before the reads ahead, and 0.29 s with them, on other machines. Default windows took 0.59 s,
because a tenant with under 10 minutes of data gets a second window, for which nothing was read ahead. That is corrected.

## What remains

- One or two of the 40 scopes have a weak symptom, and sample spans. Only the leaders have the newest rows decoded, so those wait for the slow node, for up to 1.7 s here. In the
  first run on 24 machines such scopes spent 1 to 2 s in `localize` and `explain`. They decide the p99 of healthy scopes. On three local nodes with 300 services,
  70 of 482 searches sampled spans, and nearly all that were read did so for an evidence below 3. Skipping those changes which diluted faults are found, and needs the accuracy suites.
- In some runs, up to a quarter of the scopes waited for the slow node in `detect`. The likely cause is the samples of their consumers, which only the owner has cached; that is not verified.
  The test therefore asserts the median.
- Tasks of the query engine are still hedged after 1 s, and log ranges after 4.
- A tenant of up to 256 services also probes raw records for outcomes.
- In that run, a call of the evaluators took a median of 45 ms in a round, and an empty handler 4 to 13 ms.
