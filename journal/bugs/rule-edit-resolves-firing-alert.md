# An edit of a rule resolved its firing alert

Status: fixed

Found by an independent model tester.

**Symptom.** After an edit that changed a rule's key but not its alert's labels, Alertmanager had the alert as inactive for 15 minutes.
Moving the rule or renaming its group resolved the alert too.

**Cause.** The state followed the rule's name and labels. The old key's alerts were sent as resolved after the new key's firing ones.

**Fix.** `listHistories` joins the overlapping episodes of one label set, whichever rules they have. An active alert takes over the start of
an edited rule's alert. A removed rule first asks the other groups that can have its alerts: it keeps firing while the alert is pending
there, and hands over without a resolution when it fires. It does not repeat a delivered resolution. A first version trusted any evaluation
after the edit, but the owner can evaluate the old rules once more.

**Cost.** If an edited group has a rule with the same name and constant labels, the resolution waits for its next evaluation. Two unchanged
rules of different groups with equal alert labels still contradict each other, as in Prometheus.

**Test.** `TestAlertOfSeveralRulesResolvesWithTheLast` and `TestEveryTransitionIsDeliveredThroughEditsAndFailures`.
