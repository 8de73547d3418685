# Three failures had no firing alert

Status: fixed

**Found by** an independent model tester.

**Symptom.** The alert for damaged objects resolved after an hour. That for refusals could not fire if no node had stored a batch since its
start. None covered a failing keys file.

**Cause.** The first used the increase of a counter, and the second compared with the scalar of an empty vector, which is NaN.

**Fix.** The gauges `epochstore_damaged_objects` and `epochstore_credentials_failing` last as long as their failures, and the rate of
batches defaults to 0.

**Test.** `TestAlertsFireWhileTheirConditionsHold`.
