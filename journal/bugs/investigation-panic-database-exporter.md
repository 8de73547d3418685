# A panic when a database host was alone in its zone

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Fleet-wide investigations closed the connection, and each left its pin for 2 hours.
- **Cause.** `mergeDiagnoses` read the separator of a dependency that it merged with its exporter, which has none.
  `Investigate` released its pin only for a returned error.
- **Fix.** Only two diagnoses with separators can become one zone. A panic becomes an error before the release.
- **Test.** `TestAnalyzeMergesADependencyWithItsExporterInOneZone`, `TestInvestigateReleasesItsPinAfterAPanic`.
