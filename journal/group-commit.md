# Group commit for periodic senders

## Problem

At full load a node leads 1,250 batches a second. Nearly each caused its own append, acknowledgement and two fsyncs. The Raft
loop, the log writer and the RPC reader were 13% of a node's profile, without the wakeups that they cause.

[Earlier pacing](replication-cost.md) gained nothing. But it was measured in a closed loop of 32 requests, where a delay only
leaves the node idle. A fleet sends on timers, whatever the latency, and the target for an acknowledgement is 250 ms.

## Options

| Option | Outcome |
|---|---|
| Delay every proposal | Not built: a stream that catches up one batch at a time would be limited to 50 a second. |
| Delay by the idle time of the connection | Not built: a load balancer shares connections among senders. |
| End the delay when arrivals pause | Not built: a closed loop would still wait for that pause in each round. |
| Delay only slow streams, on a busy node, while arrivals are even | Chosen |

A proposal waits for the next multiple of 20 ms of the wall clock, so that the appends of several leaders reach a follower together.
Skewed clocks lose only that sharing. Three conditions protect throughput:

1. The stream's previous batch is at least 160 ms old.
2. The node had 60 such batches in the last 200 ms.
3. A quarter of them arrived in the second half of an interval. Senders that wait for acknowledgements send in the first half, and
   delays then stop for 10 s. In a simulation, such a loop loses under 3%.

The delay is subtracted from the commit latency that the fairness controls see.

## Measurement

Three nodes with a sixteenth of the full load, so half of its rate per node. Both variants ran at the same time, with two other
clusters, on an otherwise idle 32-core AMD EPYC. Each figure covers 60 s, some with the end of a backfill.

| | Without | With |
|---|---|---|
| Cores | 2.46 / 2.58 / 2.54 | 2.11 / 2.28 / 2.27 |
| Thousand records a second | 318 / 339 / 321 | 309 / 357 / 313 |
| Fsyncs of the log a second | 1,366 / 1,381 / 1,303 | 490 / 335 / 557 |
| Mean acknowledgement, ms | 3.8 / 4.8 / 4.0 | 12.7 / 15.4 / 12.3 |

It saves 10 to 14% of all CPU time, for 9 ms of latency. The two higher fsync rates suggest that the third condition sometimes
stops the delays of an open loop, probably after a stall of the generator.

## The interval

Three separate machines with 1,250 batches a second each switched the interval every 10 s. At 50 ms instead of 20, the Raft loop, the log writer and the RPC
reader took about 3% less of all CPU time. But packets rose from 5,300 to 6,200 a second, probably because TCP acknowledges a request separately after 40 ms.
The interval is now 30 ms, at which they do not rise, for streams that send at most every 240 ms. The stored results of investigations no longer wait for it.
