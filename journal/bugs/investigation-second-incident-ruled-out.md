# A bad release was ruled out

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** During an earlier incident of a callee, a release that failed every request "inherited its symptoms".
  After a rollback it "showed no harm".
- **Cause.** Each series had one shift, sampled at its first onset. Every rollout without a cause was listed as ruled
  out.
- **Fix.** The cells of a shift are searched for a further step, an *escalation*, which is sampled against the first
  incident. So is a clear, later onset of another operation. `listRuledOut` omits a service with unexplained, ended or
  escalating harm, and a version that has stopped; it uses only the causes of the result.
- **Cost.** Up to 8 more samples.
- **Test.** `TestAnalyzeFindsAReleaseThatFailsDuringAnotherIncident`,
  `TestAnalyzeDoesNotClearAReleaseThatWasRolledBack`.
