# A rollback during a deferred resolution lost pages

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a stall beyond `max_wait` and a rollback to 0.5.0, 2 of 24 alerts had no notification. It repeated in a second run.

**Cause.** Their firings had a shifted start, so Alertmanager waited for `group_wait`. 0.5.0 does not know the deferral, and posted their resolutions at once.

**Fix.** Times are shifted, and transitions [replayed](catch-up-loses-page-after-inhibition.md), only from `finalize-upgrade` on. With only the first condition, a rollback during the replay lost 4 pages.
After a rollback, 0.5.0 still drops the episodes that have ended and were not yet posted, as it does after its own stalls.

**Cost.** Until the finalization, late alerts bypass `group_wait`, as in 0.5.0, and a catch-up has no order among alerts.

**Test.** `TestAlertsAreNotShiftedBeforeFinalization`, seen failing. On real processes, no page was lost in one run with the rollback.
