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

## Local checks

Each ran once, on a machine with a load average of about 100.

| Check | Result |
|---|---|
| `zone_outage_starves_some_senders` | Passes, with a largest lag of 11 s. Its mean lag stayed below 1 s, so by its own description it had no deficit. |
| The same with quotas of 0.21 cores instead of 0.32 | Without the zone, the largest lag was 70 s against a mean of 35 s. Six such nodes only just sustain the load, so the lag stayed. The returned nodes got no leadership for a minute, because they had been behind. That rule now excludes only saturated ones. |
| `investigations_collapse_around_zone_outage` | Passes all checks. Other changes of the investigations are part of that. |
| Six nodes with quotas of 0.5 cores, killed for 20 s, without users | Rollups were complete within 23 s of the start, and senders had caught up within 55 s, with exact counts. The old build was not run. |
