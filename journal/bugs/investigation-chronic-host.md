# A host that had always failed hid a new one

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** One host had always failed half of its requests. It was the cause, and a host that had begun to fail 10% was missed.
- **Cause.** The new host's share was compared with its service's, in the correction for the mix of operations and in the sample of traces.
- **Fix.** The mix explains only a change of the service's expected share. A host that was healthier than the others is its own baseline.
- **Test.** `TestAnalyzeFindsANewlyFailingHostBesideOneThatHasAlwaysFailed`, `TestAnalyzeStatesThatAHostCanAlwaysHaveFailed`.
- **Failed attempt.** Failures that only moved to other hosts became a cause, so the service's total must rise too
  (`TestAnalyzeTakesNoFailuresThatMoveBetweenHostsForAFault`).
- **Not decidable.** Alone, such a host stays a cause. A host that broke a minute before the first record, and one whose failures have been
  accepted for years, give the same records, and in both its peers show that the failures are avoidable. The summary states both.
