# Callees were blamed when the demand fell

- **Found by** an independent model tester.
- **Symptom.** The gateway lost 94% of its requests, and for up to 70 s a healthy callee was the cause.
- **Cause.** Sparse hosts without watermarks deliver through different times. The callee's loss was certain before the gateway's was.
- **Fix.** A callee's loss is compared with the requests of its callers that have arrived. If those have fallen to a third too, the verdict is
  `inconclusive` until the caller's loss is certain. If they have fallen nearly as much, but not to a third, it is the demand, and a note.
- **Test.** `TestAnalyzeBlamesNoCalleeForTheLostRequestsOfItsCaller`.
