# Two old disks beside a down voter lose batches

Status: limit

**Found by** a model, in a review of the documented limits.

**Symptom.** A, B and C acknowledge batches while D and E are down. B and C return with old copies of their disks, and A is down. The four continued without those batches, and stated nothing.

**Cause.** No running node had seen the later state of B and C, so they looked like intact disks after a power loss.

**Fix.** The [bucket is now a witness](../outside-stamps.md). B and C find that their disks are old, and the groups wait for A.

**What remains.** Without a bucket, during its outage, or if the copies lack only the last few seconds, no reachable storage differs from that after a power loss. Waiting for A in every such case would
make each restart of four of five voters need an operator.

**Cost.** A node writes its stamp to the bucket while a member does not witness it, and reads it after a reboot, which an outage of the bucket delays by up to 2 s. Groups with such old disks wait for the down voter.

**Test.** `TestTwoOldDisksWithOutsideStampsWaitForADownVoter`. `TestTwoOldDisksBesideADownVoterLoseNoEntry` has no bucket, and is expected to fail.
