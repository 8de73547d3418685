# Every alert bypassed Alertmanager's `group_wait`

Status: fixed

**Found by** an independent model tester. 0.5.0 has it too.

**Symptom.** Twenty alerts paged that a later alert inhibits with Prometheus.

**Cause.** `startsAt` was the time of the evaluation, a minute ago without watermarks. Alertmanager flushes a group at once if `group_wait` has passed since the start.

**Fix.** An alert stores the time by which coverage, or `max_wait`, was behind the clock when it fired. Alertmanager gets its times shifted by that, and the webhook removes the shift
by the annotation `evaluation_delay`. Sending the present time was rejected: in a catch-up the resolution follows within a second, so a long alert would never page.

**Cost.** `startsAt` and `endsAt` differ from the evaluations by the delay, and a page comes `group_wait` later, as configured. A catch-up of over `group_wait` still bypasses it.

**Test.** `TestAlertmanagerGetsAnOldStartOnlyInACatchUp`, seen failing.
