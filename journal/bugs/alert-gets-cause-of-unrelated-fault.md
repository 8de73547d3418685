# An alert was paged with the cause of an unrelated fault

Status: fixed

Found by an independent model tester.

**Symptom.** An alert on a constant certificate gauge named a release of payments. Among ten alerting services, refunds got that release
instead of its own.

**Cause.** Every alert got the report's first cause, and incidents were merged by that.

**Fix.** A report on alerts lists the symptoms that each cause accounts for. `findCause` takes the cause that accounts for the alert's own
metric or lines, or else one whose harm to its service can explain that kind of metric. Only such causes become findings, and merge
incidents. Alerts without a service no longer share an incident for that reason alone. Requiring the alert's own metric was rejected,
because that of another Prometheus need not be in the store, and a request names only one.

**Cost.** An alert on a business or resource metric that the store lacks gets no cause; the incident still lists the report's faults. An
incident with one unexplained alert is investigated twice more.

**Test.** `TestAlertGetsOnlyACauseThatExplainsIt` and `checkUnrelatedAlert`.
