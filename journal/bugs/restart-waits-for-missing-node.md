# Restarted replicas wait for a missing node (open)

Status: open

Found by a model, in a review of the documented limits, and by an independent model tester's record of clients under faults.

**Symptom.** All five nodes are killed and restarted, and one is then cut off. The others answer 503 until it returns, or until
`admin declare-lost`. So does a group in which one machine reboots while another is gone. The [error names that node](errors-hide-the-awaited-voter.md).

**Cause.** A restarted replica [waives a voter's report](../restart-after-a-slow-exit.md) only if its stamp in `/dev/shm` matches its disk, and
some peer has kept running.

**Failed attempt.** The second condition looked redundant, since [voters save the boot of a copy](../remaining-limits.md#a-copied-directory).
Without it, two of three restarted nodes commit at once. But they also committed over an acknowledged entry, in 5 of 5 runs of this history:
C stops; B is stopped, saved with its memory, and started; A and B commit and stop; B is reverted; B and C start. Two older tests of old disks
failed too. It was not kept, and `TestRevertedStampFileDoesNotAdmitAnOldDisk` now has that history.

**Why no rule has both.** B and C have the same disks, stamps and messages there as after a harmless restart without A. After a reboot, the
same holds for an old disk alone. An election in one case is thus a loss in the other.

**With five voters.** An independent model tester found this on six nodes in three zones. Zone a is off, b1 reboots 6 s later, and the process of c1 restarts while b1
is down. The catalog answers 503 until zone a returns, although b2 and c2 never stopped. Rebooting b1 and c1 together does the same, and rebooting them in turn does not.
`confirmSuspension` needs all witnesses of b1's [suspension](../reboot-during-a-zone-outage.md), a witness keeps it in memory only, and no later boot announces it again.

**Not waiting there loses data.** Let X be b1, B the restarted witness and C the other. X suspends a1 and a2, and D is a copy of its disk. C is cut off, a1 and a2 return, and B releases the suspension and stops.
X, a1 and a2 acknowledge a batch and fail. B starts, and X starts from D. C confirms the suspension and B has none, as in the harmless history, so whatever ends the wait there loses this batch with one old disk.
`TestRejoinWithoutARestartedWitnessWouldLoseAnEntry` has that history and its loss. Two reboots at once give the same reports.

This holds while witnesses keep suspensions in memory. One that saved each release before its response could confirm after a restart of its process, which the stamp in `/dev/shm` shows.
After a reboot its disk could lack the release, so two old disks would lose the batch even beside a running witness. That is a new record in the log of each node, and was not built.

**Cost.** None: the attempt was not kept. The wait itself gives up availability to prevent that loss.

**Tests.** `TestMajorityThatRestartsTogetherNeedsNoOperator` and `TestWitnessRestartDuringARebootBesideTwoSilentVotersNeedsNoOperator`, both expected to fail.
