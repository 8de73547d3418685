# An alert that was always inhibited pages in a catch-up

Status: fixed

**Found by** an independent model tester. In one group it was a regression from 0.5.0, which sent only the current state.

**Symptom.** A source fires from -10 to 75 s and inhibits a target from 10 to 65 s. One host is late from 0 to 90 s, and the target pages at 92 s. After a stall beyond `max_wait`, it pages about 15 s after the source's resolution.

**Cause.** A post had the next transition of each alert, so the source's resolution went with the target's firing, whose old start skips `group_wait`. In the second form, the target's
[resolution is deferred](catch-up-resolves-alert-within-group-wait.md), and the source, which has no delay, resolved at once.

**Fix.** Partial. In the [replay](catch-up-loses-page-after-inhibition.md), a resolution follows the episodes that it encloses, and waits for the default `group_wait` of a deferred one. With a real Alertmanager and its defaults,
0 of 10 targets page in the first form, and none in the second.

**Still open.** Each of these is the price of a page that would be lost otherwise.

- The source is in another group: 9 of 10 targets page, as before, and 8 of 10 with 0.5.0. With random pairs, 4 of 7 did, against 1 before and 2 with 0.5.0, because the source can resolve in the target's wait of 12 s.
- The source also fired during the stall, and an earlier alert ends inside it, after the target. The source is then posted after both. This form is new: 1 of 7 random pairs, and 2 of 6 in a group with 40 other episodes.
- With a short `group_interval`, a second flush meets the deferred target without its source.

**Failed attempt.** A resolution waited for one post if its alert enclosed all new firings in that post. One firing that outlasted the source disabled it, and it lost more pages: 12 of 12 against 10 of 12.

**Cost.** After a stall beyond `max_wait`, the group's transitions can wait 35 s for a recent firing.

**Test.** `TestCatchUpKeepsInhibitions` and `TestSourceOutlastsTheGroupWaitOfADeferredResolution`, seen failing without the replay. `TestKnownBugSourceInAnotherGroupResolvesBeforeItsTarget` is the expected failure.

**0.7.0** [deletes the replay](../alerts-without-replay.md). A catch-up can still page once more than Prometheus would, which is now the documented rule.
