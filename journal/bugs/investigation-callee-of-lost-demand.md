# Callees were blamed when the demand fell

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** The gateway lost 94% of its requests, and for up to 70 s a healthy callee was the cause.
- **Cause.** Sparse hosts without watermarks deliver through different times. The callee's loss was certain before the gateway's was.
- **Fix.** For 4 minutes, a callee's loss is `inconclusive` while a caller has yet to deliver that time, and the requests of the callers that
  have arrived have fallen to a third too.
- **Failed attempt.** Comparing with the callers also when they had delivered gave `no_anomaly` for skipped calls during a decline of the
  demand, and no cause for two services that call each other (`TestAnalyzeFindsALossBesideTheLossOfACaller`).
- **Test.** `TestAnalyzeBlamesNoCalleeForTheLostRequestsOfItsCaller`.
