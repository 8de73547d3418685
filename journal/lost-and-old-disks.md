# Lost and old disks

The two 30 s timeouts below are superseded by [Restart without timeouts](restart-without-timeouts.md).

**Problem.** A node may restart with an older copy of its directory. In plain Raft it then panics on a heartbeat, or, with the leader
unreachable, elects a lagging peer and silently drops an acknowledged entry. `docs/replication.md` lists the four rules that prevent it.

## Changes from the first design

**Positions are not enough.** The design had peers remember a node's log position. A rolled-back node keeps writing and passes that
position before an absent witness returns. A stamp therefore names a random boot ID, and the node checks it against its own list of boots.
A witness replaces its stamp only after that check; otherwise the first message of the old disk would erase the evidence.

**Saving stamps must not create stamps.** Two idle nodes would record each other's records forever. The advertised position advances only
with writes that Raft waits for.

**The vote restriction must expire.** "Support no candidate behind the best reported log" deadlocks if the owner of that log dies, or
does not know that it was promoted and so never campaigns. A report is dropped when its owner has sent nothing in the group for 30 s.

**A restarted replica must not acknowledge appends either.** It may have forgotten a vote, and would then help a deposed leader commit.

**Removal can strand a group.** With four voters, the leader and the removed replica can be the only ones that know the removal is
committed. If the leader dies, the other two wait for a third vote. The removed replica's answer now lets them commit that entry.

## Failure found by the random test

All 10 seeds of the first run stalled in a membership change. Raft refuses a snapshot whose membership lacks the recipient, and ours are as old as
the last flush, so a learner added later never caught up. The directed tests had missed it because none compacted before adding a learner. The
receiver now adds itself as a learner. Regression test: `TestLearnerAcceptsSnapshotThatPredatesIt`.

## Does each rule have a test?

We removed one mechanism at a time.

| Removed | Failing tests |
|---|---|
| The wait after a restart | `TestRolledBackReplicaWaitsForUnreachableMember` and two more |
| The vote restriction | `TestRolledBackReplicaSupportsNoCandidateBehindReportedLog` |
| Term adoption | `TestRestartedReplicaAdoptsHighestTermAsVoted` |
| The stamp check | `TestWitnessDetectsRollback` |
| The check of the acknowledged index | `TestLeaderMatchDetectsUnwitnessedRollback` |
| Waiting for fsync before a response | `TestFailedSyncStopsTheHostBeforeAnAcknowledgement` and two more |
| Rewriting state before a segment is released | `TestStalledGroupDoesNotPinTheLog` |
| Committing a reported membership | None. We added `TestRemovedReplicaTellsTheOthersThatItsRemovalIsCommitted`, which does fail. |

## Cost

A cluster that restarts without one machine is unavailable for 30 s. A marker for a clean shutdown would not avoid the wait, because an
old copy can have the marker too.
