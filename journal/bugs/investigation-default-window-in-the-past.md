# no_anomaly for a tenant that had stopped

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** 15 minutes after the last record, the result described the time before it, without a gap.
- **Cause.** The default window moved back to the newest record by any distance.
- **Fix.** It still moves, so that a fault before the stop is named. A move beyond the lateness bound of 2 minutes
  forbids `no_anomaly`, and is a gap.
- **Test.** `TestAnalyzeIsInconclusiveIfTheTenantHasStopped`.
