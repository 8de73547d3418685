# An error flood of a quiet service gave no_anomaly

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A service that logs only errors went from none to 20 a second.
- **Cause.** Time without its records was unobserved, so it had no baseline. One lagging host likewise removed all cells
  without errors.
- **Fix.** For a service that sends little but warnings and errors, the rate is zero wherever the scope has records.
  Only the cells after the last error are unknown while logs are late.
- **Cost.** A new service whose logs are all errors is reported.
- **Test.** `TestAnalyzeFindsAnErrorFloodOfAQuietService`, `TestAnalyzeFindsAnErrorFloodWhileOneHostLags`.
