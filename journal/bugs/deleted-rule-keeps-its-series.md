# A deleted recording rule kept its series for 5 minutes

Status: fixed

Found by an independent model tester.

**Symptom.** If another group recorded the same name with other labels, a sum was 211 instead of 101, and an alert on the deleted series
still fired.

**Cause.** `endRule` omitted the staleness marker of every name that another group records.

**Fix.** It evaluates the other groups' rules whose labels and selectors permit the series, and omits only the markers of the series that
they return.

**Cost.** Ending a rule evaluates each rule of another group that can record its series.

**Test.** `TestEveryTransitionIsDeliveredThroughEditsAndFailures`.
