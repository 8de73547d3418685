# The webhook opened incidents for heartbeats and for other tenants

Status: fixed

Found by an independent model tester.

**Symptom.** Alerts with the severity `none` or `info` opened an incident through the webhook. So did an alert of another tenant's rule, if
one Alertmanager route served both.

**Cause.** Only the notifications of rules were filtered by severity, and nothing read `epochstore_tenant`.

**Fix.** Both paths use `needsIncident`. The webhook also ignores an alert whose label names another tenant; that tenant's rule has already
recorded it. Alerts of `default` have no label, so they need a route of their own.

**Cost.** A webhook's alert of severity `none` or `info`, or of another tenant, opens no incident, where it did in 0.5.0.

**Test.** `TestRepeatedNotificationsShareOneIncidentAndReport`.
