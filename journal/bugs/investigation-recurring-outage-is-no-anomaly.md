# A recurring total outage was `no_anomaly` unless it had a 5xx status

Status: fixed

**Found by** an independent model tester (`recurring_outage_is_no_anomaly`).

**Symptom.** After six earlier outages, a seventh gave `no_anomaly` if it showed as rejections, in a counter of errors or only in logs. So did targets that had
been down for most of the baseline.

**Cause.** The search takes a recurrence for a habit, and [the check](../measured-no-anomaly.md) had no series for those records.

**Fix.** The check has their shares. A healthy service can have many such records, so they count from 75%, and only in place of the good ones: a crawler adds
bad records, and a new log level only removes good ones. Targets that were mostly down are compared with their best time. Most cases give `inconclusive` with
the figures, not a cause.

Requests that stop again are the same data as a worker that pauses. That is a gap, and `inconclusive` only for the `service` of the request, since a fleet always
has such a worker. A given window is still compared with the worst 5% of its baseline.

**Cost.** The check measures more series; not measured. A request about a worker that only pauses is `inconclusive`.

**Test.** `TestARecurringOutageInAnyFormIsNotHealthy`, `TestTargetsThatHaveLongBeenDownAreNotHealthy`, `TestARecurringStopIsADoubt`.
