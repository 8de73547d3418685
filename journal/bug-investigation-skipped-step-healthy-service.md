# A pause of a bursty template was a skipped step

- **Found by** an independent model tester.
- **Symptom.** Healthy services with a background task were causes.
- **Cause.** Cells counted as independent, and earlier pauses were removed from the baseline as incidents.
- **Fix.** Unless a template follows an operation or another template, its z-score uses the dispersion between blocks of
  cells, with all earlier pauses. None of 60 simulated fleets of 30 such services has a cause. Two attempts with the
  autocorrelation of cells, whose lengths differ, left one in over a quarter of them.
- **Test.** `TestAnalyzeTakesNoPauseOfABurstyTemplateForASkippedStep`.
