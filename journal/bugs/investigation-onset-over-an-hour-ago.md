# Harm to one operation vanished after an hour

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `no_anomaly` while all refunds had failed for 90 minutes, and fleet-wide after 20 to 25 hours of
  failures.
- **Cause.** Details reached back an hour unless the totals had an older symptom. An onset needed two earlier cells of 6
  hours.
- **Fix.** `screenDetails` covers the whole search, and its symptoms extend the finer timeline. The fleet-wide cells
  reach back 38 hours, and one long cell is a baseline for counts.
- **Cost.** A request without a baseline reads the detail tables of its scope for 8 days, or 38 hours fleet-wide.
- **Test.** `TestAnalyzeFindsHarmToOneOperationThatBeganOverAnHourAgo`, `TestAnalyzeFindsFailuresThatBegan25HoursAgo`.
