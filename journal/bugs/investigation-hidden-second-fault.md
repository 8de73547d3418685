# An inherited fault hid a later one of the service itself

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A callee had been 1 s slower for 400 s when its caller's own time went from 20 to 220 ms. Only the callee was named.
- **Cause.** The further step was searched in the totals, where it is below the threshold.
- **Fix.** The time and the failures of the requests, less those of their calls, are searched too. The totals must rise by a third as much, which
  excludes harm that has only moved, and a sample must link it to a release.
- **Test.** `TestAnalyzeFindsAnOwnFaultDuringALargerInheritedOne`.
- **Failed attempt.** Without that last condition, a tester's healthy callers became second causes. So did the cold start of a caller, so the
  step must outlast 3 minutes (`TestAnalyzeTakesNoColdStartOfACallerForASecondFault`).
- **Not decidable.** 200 ms more in all instances are a fault, or a wait for the workers that the slow calls hold. 13% more failures without
  a call are a fault, or a circuit breaker. The spans are the same, so neither is a cause.
- **With [competing hypotheses](../competing-hypotheses.md).** A further fault now competes with the hypothesis that it is a reaction. A host or own failures make it a cause, and own time on all instances is a stated candidate (`hypotheses_test.go`).
