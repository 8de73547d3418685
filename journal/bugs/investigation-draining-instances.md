# A finished rollout was the cause

Status: limit

- **Found by** an independent model tester.
- **Symptom.** Each old pod failed its last 5 s of requests. Minutes after the rollout, the old version was the cause, or the verdict
  was `inconclusive`, in 10 of 24 simulations.
- **Cause.** A share of 2% needs some thousand requests to show its end, and the series of one host of a caller needs more time still.
- **Fix.** If the instances that stopped had far more failures than those that run, failures whose likely end is near the last stop have ended, also
  in callers. The harm of a host ends with that of its service, unless it has been worse than the other hosts since.
- **Test.** `TestAnalyzeEndsTheFailuresOfDrainingInstancesWithTheirRollout`.
- **Failed attempt.** The first rule also ended the 4% of failures that went on after a restart, and missed a rollback that followed a rollout.
  The rest must now be below the threshold, and earlier stops without failures are ignored (`TestAnalyzeEndsOnlyTheFailuresThatEndedWithTheirInstances`).
  It also ended a crash loop during its back-off, so it now needs a version that has stopped, without earlier pauses
  (`TestAnalyzeTakesNoBackoffOfACrashLoopForItsEnd`).
- **Limit.** 1 of 56 simulations still names the old version. By chance, its later requests failed four times as often as usual.
- **With [competing hypotheses](../competing-hypotheses.md).** Bad records of a version that a healthy one has replaced now count as harmless (`TestAnalyzeBlamesNoVersionThatAHealthyOneHasReplaced`). Of 120 simulations none names the old version, 9 are `inconclusive`, and 1 names the service at 71%: 2 failures in 677 new requests cannot be told from 26 in 2,685.
