# An overflow series hid the fault of a neighbor

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `POST /v1/refunds` failed half of its requests beside 600 names like `GET /users/alice`, and the verdict
  was `no_anomaly`.
- **Cause.** Rollups sum all operations, or templates, with the same number of words.
- **Fix.** The keys stay, because changing them rebuilds all rollups. If such a sum has moved by 3 standard deviations,
  `readUnfolded` ranks its members from the rows and restores the series of the worst. `gaps` names a service with such
  a sum.
- **Harm that does not move the sum** stayed hidden at first. `selectOutliers` now always compares the operations and error
  templates of such a sum between the current window and an hour earlier. It restores a member that has got worse by 4.5 standard
  deviations, and by 1.3 times as many as any has got better, because names that come and go do both.
- **Cost.** Scans of the service's rows: up to 2 million in each window of that comparison, in every investigation that has the
  service among its 256 detailed ones. If the sum has moved, 30 more minutes. Then the timeline for the selected members.
- **Test.** `TestAnalyzeFindsHarmInsideAnOverflowSeries`, `TestAnalyzeFindsHarmThatDoesNotMoveAnOverflowSeries`,
  `TestAnalyzeFindsANewErrorAmongTemplatesThatComeAndGo`.
