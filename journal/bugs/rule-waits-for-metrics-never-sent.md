# A rule on `up` of a service without metrics ran 2 minutes behind

Status: limit

**Found by** a developer. It is a regression of [the wait for first metrics](rule-ignores-first-metrics.md).

**Symptom.** A group with `up{job="ledger"} == 0` was always 2 minutes late if ledger sent only logs.

**Cause.** The wait took `up` for a metric that ledger can have in flight.

**Fix.** `up` and Prometheus's other series about a scrape are exempt. A scraper sends them, and like any sender it is unknown until its first record.

**Limit.** A selector of another metric of that job still waits. A service that will never send metrics and one whose first points are a minute late have sent the same data, so each evaluation either waits or can be wrong.
Waiting only for a new service was rejected: the tester's service had spans for 5 minutes before its first metrics.

**Cost.** If the first scrapes of such a job are late, a rule on `up` is evaluated without them, as in 0.5.0.

**Test.** `TestRuleWaitsForTheFirstMetricsOfARunningService`, seen failing for `up`. It has the expected failure for other metrics.
