# Recovering from a zone outage and a restart at full size

[Runs 3 and 4](full-size-runs.md) had [all five redesigns](one-load-signal.md), and missed every row of the target. Their goroutine samples, profiles and logs showed the causes below.
None needed another controller. The changes were measured together, so **no gain of a single one is known at full size.**

## The return sent three minutes of log

For 32 s after the return in run 3, the survivors sent 1.25 GB/s of extra log, 40 GB in all, and read 150 GB from their disks. They were already saturated. The eight returned nodes idled, because they got their first
leaderships only 30 to 55 s later. The log was so long because [it replaces the third file of a flush](fewer-copies-and-downloads.md) until the merge, and merges were deferred. Each redesign was sound alone.

| Option | Verdict |
|---|---|
| Pace the catch-up | Not built. The work stays, on nodes with about 6 spare cores, and the relief comes even later. |
| Send only headers | It halves the bytes at most, because only entries of the leader's own term may lose their payload, and it saves no read. Done as far as that goes: a follower that lags is no holder. |
| A snapshot at the last flush, beyond the logged ones | Not built. Its receiver would drop one of three payloads, and two machines could then lose a flush. |
| Third files as soon as a voter is down | Not built. The next backup uploads the same flushes, and drops those files again. |
| **Upload the logged flushes once a voter has been down for 30 s** | Chosen. One transfer replaces the repair of a lost second file, the third file and that upload. The voter returns with a snapshot. |

An outage of less than a minute still ends with up to a minute of log.

## The lag was uneven

In run 3, the mean lag without the zone was 2 to 4.6 s, and the largest 44 s. Six of the 16 nodes were not behind for much of that time, but none had *room*, and the fallback evened out the counts. Nodes differ by their hosts
and by their rollups, so equal counts are the wrong aim. In the 80 s with the largest lag, five leaderships moved.

`Load.SenderLag` is the mean age of the batches that reach a leader. Unlike `Busy` and the delays, it keeps growing on a saturated node. It replaces the fallback. `TestLagIsSharedBetweenUnequalNodesWithoutAZone` is a fluid model of
16 unequal nodes with 5% of spare capacity, over 20 seeds. A transfer costs nothing in it.

| Rule | Longest lag, s | Transfers in 3 minutes |
|---|---|---|
| Even counts | 14 to 43 | 8 to 20 |
| To a node that lags 3 s less | 6 to 14 | 26 to 64 |
| **5 s and a quarter less** | 9 to 18 | 17 to 43 |

The fallback had also caused the circulation that `TestTransfersEndForAnyCoreCounts` found. That test now permits lasting transfers only where a bipartite matching shows that no assignment leaves every node room. Turns are then what bounds the lag.

The circulation in a healthy cluster had two sources. The average of the scheduler's delay needs about 5 s to fall after a merge pauses, so nearly each episode passed the 3 s that moved a leadership. It now takes 12 s unless senders lag.
Balance then returned a shard to a node that was just as busy. It now needs a successor that is less busy.

**One node got a whole zone's requests.** The client skipped to the next URL that was up, and the URLs were ordered by zone, so the first node got 9 of 24 investigations and all displaced senders. A refusal did not name the leader,
so their batches kept passing through it.

## One slow survivor stalled all others

In run 4, the host withheld 60% from one survivor. It won four elections at the cut, and kept most of its shards for 70 s.

| Effect | Change |
|---|---|
| It had to fetch and decode the logs of those shards. | Voters campaign in the order of not being behind, and of having the payloads. A fetch has 8 MiB instead of 2, and decoding gets three quarters of the processors. |
| All rollups waited 28 s for its partials, and with them all investigations. It refused requests only while a preparation ran. | The request is hedged on a holder after 1 s. |
| Three neighbours refused their own batches for 30 s, with idle processors and no flush running. The inference is that their memtables held its rows, which they had decoded for reads. | Such a follower flushes them. |
| Each transfer would first wait 4 s for a flush that cannot finish. | After one timeout, the next transfers skip it. |

Shards with two voters in the lost zone still commit at its speed. Nothing here solves that.

The catalog's leader also moved during that outage. Its successor had never seen the zone healthy, and took the 5 minutes of the repair's delay as over. It replaced 56 voters in 7 s, which nearly doubled Raft's traffic for 30 s.

Merges resumed in run 3 as soon as the survivors had caught up, and made nine of them behind within 5 s. Nodes that are down now count toward the third that defers merges.

## The restart never ended

After `kill -9` of all nodes in run 4, ingest stayed below 1.7 million records a second for 40 s, and most rollups were not current after 3 minutes.

- **Summaries of flushes took 17 to 29% of all CPU time.** One advance needs the partials of every flush that it touches, an estimated 60 to 90 MB for each leader, and their cache had about 25 MB. So each advance of each of 24 nodes built them
  again, and fell further behind. They now have their own cache of ten times that size, which is emptied afterwards. Coarser epochs during a catch-up would shrink them too, and were not built.
- **Batches without a leader were forwarded to all five voters ten times a second,** 750 MB/s in all. Half of the elections ended over 8 s after the start, and the last after 25 s. The callers of a node now share one search for each shard.
  In `TestCallsShareTheSearchForALeader`, 1,000 callers made 112,000 failed calls before, and make under 500.

## Run 5, and the changes after it

Run 5 (0486c840) had all of the above, and the other changes of the investigations. Each fault ran once, beside 200 users, with exact counts. Lags are those of one generator.

| Fault | Runs 3 and 4 | Run 5 | Target |
|---|---|---|---|
| None: leaderships moved a minute | 7 to 20 | About 3 | |
| A node has a tenth of its CPU time | Not run | p99 0.5 to 0.8 s against 0.4 s; lag 1 s | Twice; 20 s |
| A zone is cut off | Lag 44 and 90 s; 25 to 78% refused | **For 100 s, lag up to 38 s, p99 16 to 27 s, and 14 refusals.** Then 0.5 s and 0.5 to 2.4 s. | 30 s; 2 s; none |
| It returns | Lag 39 s; p99 12 to 28 s | Lag 1.5 s; p99 1.4 to 3.1 s while merges caught up | Normal after 60 s |
| All restart | Lag still 70 s, and nearly all refused, after 3 minutes | Caught up after 115 s. **Refusals for 90 s.** | 2 minutes; 30 s |

- **Investigations did not get their guaranteed share.** Nodes with over 100 waiting tasks gave them 0.2 to 0.4 slots instead of 0.75. A slot's holder waited 25 to 70 ms in Go's run queues after each 2 ms of work, and the guarantee had one slot.
  On a node that is behind it now has eight, with turns of 8 ms. That alone raised the share in `BenchmarkShareOnASaturatedNode` only from 1.5% to 2.7%, because the wait after a grant still counted as slot time. Without that, it is 15.5 to 17.1%,
  against 1.3 to 1.5% in three alternating runs. The guarantee is 19%. Ingest now loses up to that much while investigations have a backlog.
- **The uploads were a burst, and did not replace the repairs.** 35 s after the cut, 7 GB of repairs and 11 GB of uploads lowered ingest to 3.6 million records a second, and doubled the backlog. The likely cause of the repairs is that one failed upload
  made one pass copy everything. That now takes eight failures in a row, and the uploads have about half of the rate.
- **Single batches waited 20 s, although no leader's mean lag exceeded 10 s.** A full queue refuses batches that have passed the test of age, so mostly old ones, and gave those up to 12 s of jitter. They now get the delay of their age.
  That this explains the tail is an inference.
- **One node won 12 elections after the restart,** and about 80 leaderships moved in the next minute. Decoding logs took 45% of the CPU time, and rollups lagged by up to 32 s. A node above its share now postpones its first campaigns by 2 s. In virtual time,
  the largest count fell from 9 to 6, for a share of 3.

Right answers 30 s after a restart remain out of reach. Every leader must first decode its unflushed log beside the senders' backlog, and each replica of the rollups needs the partials of all shards.

## Local checks

The two scripts ran once before the changes after run 5, at a load average of about 100, and once with them, at 190 to 450. The others ran once, before.

| Check | Result |
|---|---|
| `zone_outage_starves_some_senders` | Passed both times. The first run had no deficit. In the second, the largest lag was 39 s against a mean of 17 s, and 7 s after the return. |
| The same with quotas of 0.21 cores instead of 0.32 | Without the zone, the largest lag was 70 s against a mean of 35 s. Six such nodes only just sustain the load, so the lag stayed. The returned nodes got no leadership for a minute, because they had been behind. That rule now excludes only saturated ones. |
| `investigations_collapse_around_zone_outage` | The first run passed. **The second failed one check:** the longest attempt without the zone took 48 s, against a limit of 45 s, and 42 s in the first. Four nodes shared one core with other programs then, but the cause was not determined. |
| Six nodes with quotas of 0.5 cores, killed for 20 s, without users | Rollups were complete within 23 s of the start, and senders had caught up within 55 s, with exact counts. The old build was not run. |
