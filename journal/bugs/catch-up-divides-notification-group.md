# After a catch-up, only the first alerts of a notification group page

Status: fixed

**Found by** an independent model tester.

**Symptom.** With `group_by: [alertname]`, four alerts of one rule started together during a stall, and only one was notified. That was a regression of the [replay](catch-up-loses-page-after-inhibition.md).
Before it too, an alert of 10 s could take the first notification, so that a firing one waited for `group_interval`.

**Cause.** Alertmanager flushes a new notification group at once if the start is old, and next after `group_interval`. The replay posted each pair of a start and an end separately.

**Fix.** Partial. Consecutive episodes of one rule are one post. They can then inhibit each other, as with a template for the severity.

**Still open.** Episodes of different rules are separate posts, which is what keeps their inhibitions. One post for all is the earlier behaviour, which lost pages to inhibitions.
In 1 of 18 groups, one alert of a single post still missed the notification, probably because Alertmanager flushes while it inserts them.

**Cost.** None.

**Test.** `TestConsecutiveEpisodesOfOneRuleAreOnePost`, seen failing. `TestKnownBugReplayDividesANotificationGroup` is the expected failure.

**0.7.0** [deletes the replay](../alerts-without-replay.md). A catch-up can still page once more than Prometheus would, which is now the documented rule.
