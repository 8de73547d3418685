# A rule on `ALERTS` waited for the first metrics of its job

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** A group with `count(ALERTS{job="checkout"})` was always 2 minutes late if checkout sent only logs.
- **Cause.** [An earlier fix](rule-ignores-first-metrics.md) took the series of alerts for metrics of that job.
- **Fix.** `ALERTS` and `ALERTS_FOR_STATE` are exempt.
- **Test.** `TestRuleWaitsForTheFirstMetricsOfARunningService`.
- **Cost.** None. A group that selects another metric of such a job, except `up`, [still waits](rule-waits-for-metrics-never-sent.md) at each evaluation.
