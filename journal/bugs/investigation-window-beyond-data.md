# Windows beyond the data

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A window of 24 hours on 20 minutes of data was inconclusive. A report had baseline figures and the gap
  "the baseline has no traces". In a future window, a live service "had stopped sending telemetry".
- **Cause.** The cells were an hour long. The gap counted only records before the window, and silence was not bounded by
  the seal.
- **Fix.** If no record precedes the window, it starts after the first records, which forbids `no_anomaly`. A baseline
  inside the window counts. Cells after the seal are not silent.
- **Test.** `TestAnalyzeFindsTheCauseInAWindowThatIsLongerThanTheData`, `TestAnalyzeStatesNoSilenceInTheFuture`.
