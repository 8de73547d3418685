# Another incident hid ongoing harm

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `no_anomaly` with 50% failures that had also occurred a day earlier, and with a callee's error logs while
  its staging namespace failed.
- **Cause.** Any level counted as a daily cycle. All symptoms of a service were removed with those of its unreached
  namespace.
- **Fix.** No daily cycle excuses 5 more points of failures. Logs and metrics are removed only if they start with the
  harm of that namespace.
- **Test.** `TestAnalyzeFindsFailuresThatAlsoOccurredADayEarlier`,
  `TestAnalyzeKeepsTheLogsOfACalleeDuringAnIncidentInAnotherNamespace`.
