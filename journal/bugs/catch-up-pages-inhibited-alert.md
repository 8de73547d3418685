# An alert that was always inhibited pages in a catch-up

Status: open

**Found by** an independent model tester. It is a regression from 0.5.0, which sent only the current state.

**Symptom.** A source fires from -10 to 75 s and inhibits a target from 10 to 65 s. One host is late from 0 to 90 s, and the target pages at 92 s. After a stall beyond `max_wait`, it pages about 15 s after the source's resolution.

**Cause.** A post has the next transition of each alert, so the source's resolution goes with the target's firing, whose old start skips `group_wait`. In the second form, the target's
[resolution is deferred](catch-up-resolves-alert-within-group-wait.md), and the source, which has no delay, resolves at once.

**Failed attempt.** A resolution waited for one post if its alert enclosed the episodes of all new firings in that post. On real processes, 0 of 10 targets paged in the first form, against 6 of 10. It was dropped:

- The store does not know the inhibition rules, so the waiting source also inhibits targets of other groups that have outlasted it. That widens the race that [loses pages](catch-up-loses-page-after-inhibition.md): 12 of 12 were lost, against 10 of 12.
- One new firing that outlasts the source disables it, and the second form remained.

Posting all transitions in order of time was rejected without a run: Alertmanager flushes an old firing at once, so every target that starts under a source and outlasts it would lose its page.
An untried fix replays a tenant's transitions at their original intervals, with one shift. That delays current pages after a catch-up.

**Test.** `TestKnownBugSourceOfInhibitionResolvesBeforeItsTarget` has both forms, as an expected failure.
