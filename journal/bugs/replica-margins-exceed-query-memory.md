# The margins of redundant servers make large instant queries fail

Status: open

**Found by** an independent model tester. It is a regression of the fix for `redundant_servers_wrong_answers`.

**Symptom.** An instant query of 60,000 series from two replicas, at a past time, gets 422 on nodes of 1 GiB. 0.5.0 answers within 1 s. Smaller ones took 2 to 13 times as long, in one run each on a busy machine.

**Cause.** `scanWithMargins` reads 12 more minutes of every selected series as soon as one has a replica label.

**Fix.** None was built. The fix stays, because the old bug gave wrong rates at every failover, and this one refuses with a clear error. The candidate reads margins only for the series whose preferred replica lacks a
sample near a bound. That decision must not depend on how samples are divided into chunks, or a pinned read would change with a merge.

**Test.** `TestRegularReplicasNeedNoMargins` is expected to fail.
