# A stalled callee left the scope

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `no_anomaly` without a gap, 12 minutes after the source of a callee had stalled.
- **Cause.** Coverage was read only for services with records in the windows, and only recent traces showed callees
  without a name.
- **Fix.** Coverage is also read for named callees without records. If some callees have no name, the last traces of up
  to 8 stalled services show whether the scope calls them.
- **Cost.** In the second case, one read of the tenant's coverage.
- **Test.** `TestAnalyzeStatesACalleeThatStalledBeforeTheWindows`.
