# A node that was paused in a replay repeats pages

Status: fixed

**Found by** an independent model tester. It is within the promise of delivery at least once. The [replay](catch-up-loses-page-after-inhibition.md) has widened its window from about a second to between 12 and 45 s.

**Symptom.** A node was paused 8 s after a catch-up, for 25 or 50 s. The next owner paged and resolved the ended episodes, and the resumed node did so again.

**Cause.** A node posts the undelivered transitions of its last state without a check that it still owns the group.

**Attempts.** None was run. Posting nothing without the catalog would withhold pages while there is no quorum, and so no next owner. A fix must load the stored progress after a pause, within a timeout.

**Cost.** None: no fix was made.

**Test.** `TestKnownBugPausedOwnerRepeatsItsReplay`, an expected failure.

**0.7.0** [deletes the replay](../alerts-without-replay.md). A catch-up can still page once more than Prometheus would, which is now the documented rule.
