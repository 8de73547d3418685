# An overflow series hid the fault of a neighbor

- **Found by** an independent model tester.
- **Symptom.** `POST /v1/refunds` failed half of its requests beside 600 names like `GET /users/alice`, and the verdict
  was `no_anomaly`.
- **Cause.** Rollups sum all operations, or templates, with the same number of words.
- **Fix.** The keys stay, because changing them rebuilds all rollups. If such a sum has moved by 3 standard deviations,
  `readUnfolded` ranks its members from the rows and restores the series of the worst. `gaps` names a service with such
  a sum.
- **Cost.** Scans of the service's rows: 30 minutes for the ranking, and the timeline for the selected members. Harm
  that does not move the sum stays hidden; `TestAnalyzeFindsHarmThatDoesNotMoveAnOverflowSeries` is an expected failure.
- **Test.** `TestAnalyzeFindsHarmInsideAnOverflowSeries`.
