# Placing by load and capacity

0.7.0 replaced all of this but the cores by [one load signal](one-load-signal.md).

## Problem

Every node led the same number of shards, so the slowest machine set the rate: 24 nodes reached 69 to 82% of linear scaling. An overloaded node shed some
leaderships, but only from 1.6 times the median load, whichever shards those were, and a new leader of the catalog undid that.

## Design

The catalog has three weights: the decoded bytes of each shard, the cores of each node, and the bytes that it decodes per busy core. Replicas follow only the
cores, because a move copies a log. Leaderships follow all three. The placement is a converging function of the weights, so it cannot oscillate unless they do.
That replaces the shedding, and reacts to a sudden slowdown after 2 minutes instead of 5 to 10 s. A severe one still makes the node degraded.

## When a weight changes

`TestLeadersFollowLoadAndCapacityWithoutOscillation` simulates 24 nodes and 96 shards, of which six differ. Each 30 s measurement is wrong by up to 15%, and a
node's load grows faster than its work. The cells are the elections in the hour after the first five minutes.

| Rule | Half speed | Half the cores | Four times the cores | Four times the bytes |
|---|---|---|---|---|
| Two windows differ by 20%; take the nearer | 71 | 6 | 0 | 42 |
| Sum the deviations beyond 20%; take their mean | 0 | 0 | 0 | 20 |
| The same, with shards relative to their median | 0 | 0 | 0 | 0 |
| Share of the capacity in use when the busiest node saturates: equal counts, then weighted | 57%, 91% | 57%, 91% | 57%, 91% | 68%, 95% |

The nearer of two measurements lies at the edge of the noise, so the next ones often crossed the tolerance again. Relative to the mean, six busy shards put all
others at that edge too.

**The last of those rules still oscillated on real machines.** On 24 virtual machines at the full load, it caused 65 elections in 5 minutes. The measured speed of one node
went from 0.7 to 2.5 times the median, and it fell whenever the node got more work. Nodes that seemed fast got 7 or 8 of 96 leaderships, filled their memtables and
refused batches. The simulation had too little noise, and its noise did not last.

So a weight now changes only after four windows that differ from it by a factor of 1.5. A speed never exceeds 1, and counts only while its node is a bottleneck, with a
write load of 0.35 and 1.5 times the median. It returns to 1 after 10 minutes at 0.75 or more. The simulation has the same shares and no later election. A replay of the run's 21 windows has no election either, but
a replay lacks the feedback. The price is that a node at 0.7 of the others' speed keeps its share.

## Unequal nodes

Three nodes with `GOMAXPROCS` of 1, 2 and 4 had 14 shards, and `loadgen --scale 0.03 --constant-rate`. The runs alternated on a busy machine. With three nodes, each has every replica.

| Leaderships | CPU time per core of the busiest node | Acknowledgement p99, ms |
|---|---|---|
| 5, 5, 4 | 0.35, 0.35, 0.26 | 101, 51, 90 |
| 2, 4, 8 | 0.21, 0.18, 0.16 | 34, 33, 31 |

A perfect balance would be 0.17, 0.15 and 0.12. The rest is the followers' work and forwarding. The gains from speeds and bytes are measured only in the simulation.
