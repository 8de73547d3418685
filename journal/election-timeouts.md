# Election timeouts

**Problem.** A dead leader's sources must be acknowledged again within 3 s, and a busy leader must not be replaced: its successor has to
decode the whole memtable. The first full-load run on 24 machines collapsed with leaders changing all the time.

## First version

etcd/raft draws a timeout from [T, 2T). With T = 1 s and many groups, some group always takes nearly 2 s, and 4 s after a split vote. Ticking
twice as fast after T gave [1, 1.5) s. Timers counted ticks rather than time, which we assumed would make them immune to starvation. That
is true for a paused process only.

## Wrong guess: the leader is slow

We assumed that heartbeats left late, and made each peer's timeout three times its recent gaps between messages. To test it, we ran five hosts
with 24 groups on one Go processor, and started goroutines that spin. The figures are needless terms in 30 s, from two runs:

| Spinning goroutines | Fixed timeout | Gap-based timeout | Also the scheduler probe (one run) |
|---|---|---|---|
| 50 | 17, 8 | 16, 9 | 0 |
| 100 | 14, 14 | 4, 8 | 0 |
| 200 | 4, 9 | 10, 23 | 0 |

Gaps gained nothing here: when load starts suddenly, the first gap is already fatal. Groups had no leader 13 to 25% of the time.

## Cause: the follower is slow, and its timer is not

Go runs a goroutine that a timer wakes next, ahead of the queue. A goroutine that the network wakes goes to the global queue. So the loop
ticked punctually while the heartbeats sat in its own socket buffers. Now the loop sends a goroutine through that queue, and ticks count only
while it has waited at most three. Leaders still send heartbeats on every tick.

## Each change by itself

Elections in 45 s on five node processes with 24 shards:

| Load | Neither | Probe | Probe and gaps |
|---|---|---|---|
| Four cores in all, 0.3 of the full load offered | 0, 7, 0 | 0, 0, 0 | 0, 0, 0 |
| Two nodes stopped for a growing 0.1 to 1.8 s, every 0.3 s | not run | 45, 54 | 0, 0 |

The probe covers sudden starvation of the observer. Gaps cover a peer that is throttled, which the observer cannot see in its own
queue. We kept both. Raft's timers cannot vary per peer, so `timeouts.go` replaces them and drives `Campaign`, `ForgetLeader` and `MsgCheckQuorum`.

**Cost.** A machine that dies silently while it is overloaded is replaced after up to 10 s. A dead process is not affected, because a refused
connection resets its timeout. One partition does not raise a timeout, since the second longest gap counts.

## Votes before the first fsync

Tests without ticks, which get one campaign, sometimes had no leader. Port reuse between parallel tests was a wrong
guess: the failure recurred with reserved ports. A trace of every envelope, with 16 threads on 4 cores, showed pre-votes
dropped because the boot's record was not yet durable. In production that delays an election after a restart on a slow
disk. The outboxes now keep such messages. Waiting for the fsync in `Open` was rejected, since it would block on a full disk.
