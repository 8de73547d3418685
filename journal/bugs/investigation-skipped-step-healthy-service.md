# A pause of a bursty template was a skipped step

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Healthy services with a background task were causes.
- **Cause.** Cells counted as independent, and earlier pauses were removed from the baseline as incidents.
- **Fix.** Unless a template follows an operation or another template, its z-score uses the dispersion between blocks of
  cells, with all earlier pauses. None of 60 simulated fleets of 30 such services has a cause. Two attempts with the
  autocorrelation of cells, whose lengths differ, left one in over a quarter of them.
- **Large scopes.** The correction for the number of templates now adds to that for the number of services. Before that
  change, 1 of 400 answers with 4,000 thin services named a skipped step, from 0.225 to 0 lines a second. Its cause was
  not found, and no run has shown that it is gone.
- **Examined later.** Two such answers of 200 were a burst in a baseline of 2 minutes, and a background statement
  whose service had more requests. Each had kept 38% of its rate per second. A template that follows no requests must now
  fall to a third per second too (`TestAnalyzeTakesNoGrowthOfRequestsForASkippedBackgroundStep`).
- **Test.** `TestAnalyzeTakesNoPauseOfABurstyTemplateForASkippedStep`.
