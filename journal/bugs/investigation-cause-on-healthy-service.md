# A steady counter, or a change of sampling, was a cause

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Rare label values and a scale-out changed a named counter. A sampler that kept all failures raised their
  share.
- **Cause.** The rate of the average stream was tested, without Poisson noise. Rollups lack the weights of the failed
  spans.
- **Fix.** A named counter is tested as a total rate, with Poisson noise if it counts events. If the sampling
  probability has changed, a weighted sample must confirm a symptom.
- **Test.** `TestAnalyzeTestsTheTotalRateOfANamedCounter`, `TestAnalyzeTakesNoRareSeriesOfANamedCounterForAChange`,
  `TestAnalyzeWeighsSpansAfterAChangeOfSampling`.
