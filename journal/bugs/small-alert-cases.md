# An upgrade left an incident open, and two edits resolved an alert

Status: fixed

Found by an independent model tester, before the release of 0.6.0.

**Symptom.** An incident that 0.5.0 had opened for a webhook alert of severity `info` never resolved. Renaming the group of an alert in
`keep_firing_for` resolved it. So did raising `for`, against the manual.

**Cause.** The webhook dropped the resolutions of such severities too. A moved alert continued only if its new group had it, which needs a
true condition.

**Fix.** The webhook drops only firings. The old group keeps a moved alert until the `keep_firing_for` of its new rule has passed. Raising
`for` is unchanged, and now documented: Prometheus and 0.5.0 also make the alert pending, and without a resolution its incident stays open.

**Cost.** After a move, the old group keeps the alert for up to the `keep_firing_for` of its new rule.

**Test.** `TestWebhookKeepsTheResolutionOfAnySeverity` and `TestMovedAlertKeepsFiringForTheDurationOfItsNewRule`.
