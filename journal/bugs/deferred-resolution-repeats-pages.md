# A deletion or failover during a deferred resolution repeated pages

Status: fixed

**Found by** an independent model tester. It is a regression of the [deferred resolutions](catch-up-resolves-alert-within-group-wait.md), within the promise of delivery at least once.

**Symptom.** With `group_interval: 5s`, a resolved alert paged again after the deletion of its file. After a restart, a firing one was resolved and paged again.

**Cause.** The stored state had one delivered time for a group, which stays before the first deferred resolution. The progress of each alert was only in memory, so a new delivery repeated all later transitions.
A deleted group gets one too, from the nodes that search for orphans.

**Fix.** While a group has a backlog, each evaluation stores the last posted transition of its alerts. Those since the last evaluation can still be repeated, as without a deferral.

**Cost.** About 20 bytes for each such alert.

**Test.** `TestNextOwnerRepeatsNoFiringBesideADeferredResolution`, which was the expected failure.
