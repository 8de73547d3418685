# A zone outage at full size

One run of 5dbeef50 on 24 four-core machines, at the full load with 200 users. A zone of eight nodes was cut off for 3 minutes. The hosts withheld 30 to 58% of the CPU time of three nodes.
One of the seven generators lacked CPU time, and stayed about 35 s late from the outage on. The lags below are those of the other six.

| Period | Senders' largest lag | Investigations | Refused | Lagging | Wrong | p99 of each 30 s |
|---|---|---|---|---|---|---|
| The minute before | 0.5 s | 1,227 | 0 | 0 | 0 | 0.85 and 1.0 s |
| First 30 s without the zone | About 20 s | 628 | 0 | 26 | 0 | 5.5 s |
| The next 2.5 minutes | 32 s (0.6.0: 277 s after the return) | 3,059 | 1,320, up to 74% in 30 s | 447 | 1 | None: over 1% were refused |
| 2 minutes from the return | 51 s | 2,438 | 24 | 740 | 2 | 6.6 s, none, 33 s, 9.6 s |
| The next 2 minutes | Up to 28 s | 2,489 | 0 | 803 | 0 | 1.4 to 2.2 s |

The p99 is that of all answers. From the cut on, no interval had a p99 to a correct answer, because over 1% were lagging. The refusals came from late ticks of the standing analysis, after which every request was a search.
[Run 3](full-size-runs.md#run-3) repeated the outage with the changes below. The lasting lag was gone, and the delay at the return was not.

## Late senders delayed the punctual ones

Minutes after the return, each generator had a backlog of a few hundred batches, but a lag of 16 to 23 s. No shard was stuck. A queue delay of 110 ms is a pressure of 0.01, which refuses only a batch that is
10 s newer than is typical. So the leaders' [typical lag](oldest-batch-first.md) was over 10 s, although six sevenths of the batches were punctual. Under pressure, only the late generator's batches were admitted, and only admitted
batches enter that average. A punctual sender then got a `Retry-After` of up to 17.5 s, to which the client adds up to a quarter: the 22 s that the generators reported.

`TestLateSendersDoNotDelayPunctualOnes` has spare capacity, a stall of 0.7 s every 10 s, and senders that are 35 s late. The last column is from `TestDeficitDelaysAllSendersEqually`.

| Policy | Longest delay of a punctual sender, if a seventh are late | If two thirds are | Attempts a batch at a capacity of 93% and 60% |
|---|---|---|---|
| Before | 19 s | 29 s | 1.6, 2.3 |
| **The batch's own age bounds `Retry-After`** | **2 s** | **4 to 5 s** | 2.1, 2.4 |
| That, and refused batches enter the average | 2 s | 4 to 5 s | 2.2, 2.6, with a largest lag 3 s longer |

The bound makes the retries an exponential backoff without state. It costs attempts while a deficit begins. The late generator's own hosts still make verdicts `inconclusive`, so this explains only part of the lagging answers.

## The return delayed all commits

For 20 s after the return, ingest fell to 2.8 and 3.5 million records a second, and the median acknowledgement took 3.6 and 6.9 s.

| Suspect | Evidence |
|---|---|
| Snapshots | 186 of about 100 KB. Too small. |
| CPU time | Ingest held 8 to 9 slots instead of 12, and few batches were refused at first. They waited after their admission. |
| Merges | 6 to 8 slots, against 5 just before, and 7 to 13 in healthy periods. |
| Fsyncs | On the one survivor that was checked, none of the run took over 256 ms. |
| Repairs of rollups | Their traffic became large only 45 s later. |
| **The catch-up of the logs** | Raft's traffic rose from 0.5 to 2.0 GB/s, and disk reads from about 1 to 5 GB/s, for those seconds. |

A leader read the entries for a lagging follower on the loop that serves all its groups: one read for each entry, and up to 4 MiB for each follower and group in one iteration. If a follower lags by more than one append, a
goroutine now reads them (`consensus/prefetch.go`). A test shows that the loop runs during such a read. **That the loop was the bottleneck is an inference:** the run has no profile of those seconds.

A budget for those reads on the loop was rejected, and not built. At a quarter of the loop's time, followers would get about the rate of ingest, and never catch up.

The catch-up still reads whole entries, also where it sends only headers. In the 20 s after it, 22 leaderships moved while the senders caught up, and the lag reached its peak.

## Leaderships circulate: not solved

[A later entry](recovering-at-full-size.md) has the causes of this and of the delay at the return.

| Period | Moves a minute | `behind` | `balance` | Other |
|---|---|---|---|---|
| 7 minutes before the cut | 6.5 | 27 | 19 | 0 |
| Without the zone | 24 | 23 | 12 | 36, of which 33 were elections |
| 2 minutes from the return | 27 | 43 | 8 | 2 |
| The next 140 s | 19 | 25 | 17 | 3 |

Slow nodes do get leaderships back and lose them again. Before the cut, one got a shard for balance four times in 5 minutes, and gave it up 34 to 69 s later each time. Its load is low once it has shed a shard, and
`WasBehind` lasts 20 s. That is only 8 of those 46 moves, though. After the return, 6 of 9 moves for balance to the other nodes were also followed within a minute by a move away from the successor. Most nodes had a `Busy` of 0.7 to 0.9,
so the limit for room, 0.8, lay within the noise.

Before the cut, the moves left the lag below 3 s, so the rules were not changed on the evidence of one run. Two candidates remain: to move for balance only if the successor's `Busy` is clearly below the leader's, and to
lengthen `WasBehind` after each relapse, as a degradation does. The fluid model of [the signal](one-load-signal.md) has no noise in `Busy`, and needs that before it can judge them.

## A node was degraded at its start

`TestLeadershipsAreEvenAfterAZoneOutageAndAStaggeredRestart` failed once. The last node started within the 3 s for which a new leader of the catalog keeps it up. Its peers had reported it as unreachable, and its first heartbeat made
those reports count as cut links. It was degraded 0.1 s after its start, and got no leadership for 18 s. Such reports now count only after 3 s of its heartbeats.
