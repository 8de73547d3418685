# A zero threshold of NaN made PromQL loop for ever

Status: fixed

**Found by** an independent model tester.

**Symptom.** `sum` of two such native histograms never returned, and kept its slot.

**Cause.** Prometheus widens the thresholds until they are equal, and its `Validate` accepts NaN.

**Fix.** A read takes NaN as 0. That also covers stored histograms, and rejects nothing.

**Test.** `TestStoredHistogramsWithAnyZeroThresholdAreAdded`.
