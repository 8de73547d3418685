# A chart spread a burst over the idle time before it

Status: fixed

**Found by** an independent model tester.

**Symptom.** A delta of 600 without a start time, after 40 idle minutes, was drawn as 0.25/s for those minutes.

**Cause.** Such a delta always began at the previous one's end.

**Fix.** It does so only after a gap of at most 2 minutes, twice the default interval of the SDKs. Otherwise it counts in its own step.

**Test.** `TestChartsSeparateResourcesAndKeepBurstsInTheirStep`.

It was seen failing without the limit on the pause. It missed a delta that spills into the previous step, so it now reads every step, and fails for that too.
