# An unread stamp was overwritten, and an old disk lost batches

Status: fixed

**Found by** an independent model tester.

**Symptom.** Of three nodes, one was down, one lost its disk, and one rebooted from an old copy. If the bucket started 4 s later, or the last stamp was not visible yet, reads returned 192 of about 635
acknowledged records. No gap was stated, and the status was safe.

**Cause.** The node read its [outside stamp](../outside-stamps.md) once, took an error or a 404 for "no stamp", and then wrote over it.

**Fix.** The disk is *unverified* until a read that began `object_store.retry_timeout` after the start has succeeded, or until all its replicas have rejoined. Meanwhile the node writes no stamp, and the disk counts as old when a
group would continue without a lost one. `declare-lost` waits up to a minute for that, and then names the cause; without the wait it failed twice after a plain reboot, and told the operator to run it. `admin recover` treats an unverified disk as old,
so a lost bucket is no dead end. A 403 for a missing stamp is confirmed with a listing, or some bucket policies would prevent the verification.

The host's tick now ends both states. A replica's tick did, so they outlasted the removal of a node's last replica.

**Cost.** If lost and rebooted voters together are a quorum, the group waits 30 s longer by default, or until a bucket outage ends. Other restarts wait as before, so
[two old disks beside a down voter](two-old-disks-beside-down-voter.md) are still missed if the first read fails.

**Test.** `TestUnreadStampOfAnOldDiskBesideALostOneIsKeptAndCheckedLater`, `TestIntactDisksBesideALostOneContinueOnceTheirStampsAreRead`, and the opposite, `TestRebootWithoutALostDiskNeedsNoOutsideStamp`. `TestRollbackEndsWithTheLastReplica` for the tick.
