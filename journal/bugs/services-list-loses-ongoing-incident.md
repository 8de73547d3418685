# The services list lost an ongoing incident

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A service with 2 healthy minutes before 20 failing ones was unmarked, and onsets moved with the time. An
  alert with `job="shop/payments"` was inconclusive.
- **Cause.** The list used only cells of 5 minutes and more. The webhook took the PromQL job for a service name.
- **Fix.** Services that are new or have a symptom are read again in the finer cells of an investigation. The webhook
  removes a namespace unless a service has the whole name.
- **Test.** `TestOverviewMarksAnIncidentAfterAShortHealthyStart`, `TestInvestigationsOnACluster`.
