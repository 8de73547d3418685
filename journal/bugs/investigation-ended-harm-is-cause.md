# Harm that had ended was a cause

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** 45 minutes after a failover, and after a complete rollback, the result said `ongoing`.
- **Cause.** A series without later data showed no recovery.
- **Fix.** `verifyOngoing` ends a shift whose series has been idle for longer than its density allows, while delivered
  records of the service go on.
- **Test.** `TestAnalyzeNamesNoCauseAfterAFailover`, `TestAnalyzeNamesNoCauseAfterARollback`.
