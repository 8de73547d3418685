# A reboot during a zone outage

**Problem.** Voters a1 and a2 are silent, X reboots, and B and C run. X, a1 and a2 are a quorum. If X's disk is old, only the silent zone
may have an acknowledged entry, so X waited for an operator.

| Option | Decision |
|---|---|
| Accept a disk that has every stamp that B and C saved | Rejected. They have no stamp from a time in which they were cut off. |
| Commit only with two voters outside every zone | Rejected. It must be relaxed when any two voters fail, and a1, a2 and X can relax it unseen. |
| Shrink to X, B and C at once | Rejected. Acknowledgements would rest on two machines of one zone, and every pause would change memberships. |
| **X promises B and C to ignore a1 and a2** | Chosen. It changes no quorum and costs nothing without a fault. |

X writes the *suspension* to its log before it announces it, and drops the two voters' messages until B or C has released it. If both still
hold the suspension that is on X's disk, X has done nothing with a1 and a2 since that record, and every other quorum of X includes B or C.
The witnesses keep it in memory, so their own old disks cannot revive it. No later boot announces it, for the same reason.

The first version released it at every start, because it counted a peer as present until the first poll was overdue.

## What no rule can give

Let X go down before it has noticed the zone's silence, and compare two histories.

1. a1, a2 and X lose power together. X returns intact.
2. The three are cut off from B and C at that moment, and acknowledge a batch. They must, since they cannot tell that from the loss of two
   machines. Then they lose power, and X returns with its disk from the first moment.

X, B and C have the same disks and messages in both. Continuing loses the batch in the second, so they must wait in the first. The exposure is
the time to notice silence, 0.5 to 1.5 s, plus an fsync and two round trips. Witnesses outside the group could close it in clusters of over five
nodes, if commits without B and C needed them. That is not built.

X also waits if it was already down, and not yet replaced, when the zone failed. a1 and a2 could have suspended X, but X's return would then
need B or C, which trades one triple fault for another.

## Cost

If B and C both fail before a1 and a2 return, the three running voters wait for one of them. That takes four failed voters at once. With three
voters the same would follow from two, so they do not suspend.

That was less rare than it looked: an independent test cut off one zone as another returned, and 47 of 71 streams stalled for 42 s. If neither
B nor C is in X's zone, X therefore adds a node of that zone as a third witness. All three must confirm, and any can release.

That is safe because the confirming set contains every releasing one. The third witness's report must be kept whole: X can learn afterwards that the
node has become a voter, and an emptied report would then pass for an empty log. The price is that X waits if that witness fails while X is down.
A zone with one node has no such witness, so five nodes in zones of 2, 2 and 1 can still stall.

With nine processes in three zones, such a change of the failed zone stalled 22 of 72 sources for all of 25 s. With the third witness, the slowest took 1.5 s in each of three changes.

At first, a node that was silent for a moment never became the third witness again. X now releases the suspension and makes a new one. Just adding the node would be unsafe:
it could release the new suspension while B and C, cut off, still confirm the earlier one to an old disk.

## A node's own pause is no silence of its peers

Two tests of five voters failed together on a starved machine, each after a pause of about 2 s. After a pause, the polls of all peers are overdue, and they return one by one. At
the moment when two were still missing, a follower suspended those two healthy voters. Its two witnesses then stopped before the release, and the remaining majority elected no leader.

With SIGSTOP for 2 s during the setup, 6 of 400 runs failed, and the dump showed that suspension. A node now starts no suspension within 1.5 s of its own pause: 0 of 400. A wait in the
tests' setup would have hidden the defect, and was not kept.
