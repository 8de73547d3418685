# A rule with over 10,000 alerts fired none

Status: fixed

Found by an independent model tester, by reading.

**Symptom.** `up == 0` for a lost zone of 20,000 hosts failed its rule, and paged nobody. So did a rule whose alerts exceeded the memory of
its group or tenant.

**Cause.** Both limits were errors of the evaluation.

**Fix.** `alertQuota` admits every known alert, and new ones while there is space. One alert with `epochstore_overflow="true"` counts the
rest. A group's own `limit` is still an error, as in Prometheus.

**Cost.** The overflow alert lacks the labels of series and templates, so a route by those does not match it.

**Test.** `TestRuleAboveItsLimitKeepsKnownAlertsAndCountsTheRest`.
