# Growing demand was blamed for an unrelated fault

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** While the demand tripled in an hour, a step from 20 to 320 ms was attributed to the traffic, "since" the time of the fault.
- **Cause.** A ramp gets an onset wherever its baseline is cut, and that onset linked it to the harm.
- **Fix.** A rise is gradual if the 6 minutes around its onset show under 60% of it. Gradual growth explains only a gradual slowdown, or one with an
  exhausted resource. Otherwise the slow service is the cause, which is also true of one that has reached its capacity, and the growth is an observation.
- **Test.** `TestAnalyzeBlamesGradualGrowthOnlyForGradualHarm`.
- **Open.** For failures, that rule named the service in 18 of 28 runs in which growth had exceeded its capacity, because their share rises
  within minutes. It was undone for them (`TestKnownBugGradualRiseOfDemandIsBlamedForFailures`).
- **With [competing hypotheses](../competing-hypotheses.md).** Growth now competes with the plain service for failures too, and wins only with an exhausted resource, a status that sheds load or a gradual onset (`TestAnalyzeBlamesNoGradualGrowthForSuddenFailures`).
