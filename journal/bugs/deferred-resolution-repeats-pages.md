# A deletion or failover during a deferred resolution repeats pages

Status: open

**Found by** an independent model tester. It is a regression of the [deferred resolutions](catch-up-resolves-alert-within-group-wait.md), within the promise of delivery at least once.

**Symptom.** With `group_interval: 5s`, a resolved alert paged again after the deletion of its file. After a restart, a firing one was resolved and paged again.

**Cause.** The stored state has one delivered time for a group, which stays before the first deferred resolution. The progress of each alert is only in memory, so a new delivery repeats all later transitions.
The test confirms that for a new owner. The path of the deletion was not traced.

**Attempts.** None was run. Advancing the stored time would make a new owner skip the deferred resolution's later episodes, and lose their pages. A fix must store the progress of each alert.

**Test.** `TestKnownBugNextOwnerRepeatsFiringsBesideADeferredResolution`, an expected failure.
