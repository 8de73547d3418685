# Bad hosts gave no_anomaly

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** 7 of 100 hosts failed every request, or 8 of 200 were 15 times slower.
- **Cause.** A host's symptom was provisional at any z-score, and was dropped unless a sample named at most three hosts.
- **Fix.** Shifts of hosts or versions that last over a minute and have a combined z-score of 8 are definite. If the
  sample is too small, the rollups name the one host or version that has the harm. `addUnexplainedSymptoms` makes any
  harm that no cause explains forbid `no_anomaly`.
- **Test.** `TestAnalyzeFindsSeveralBadHostsThatTheTotalsDilute`.
