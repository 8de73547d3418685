# A limited erasure that was repeated after a cancel left a card number in alerts

Status: fixed

**Found by** an independent model tester.

**Symptom.** The repeat was `complete`, and the number stayed in `ALERTS` and in the incident of another service.

**Cause.** The canceled erasure had masked the rows, and its matches were deleted with its key. Only unfinished attributes were remembered.

**Fix.** An erasure that ends early records that it had matches. A later limited one of those rows treats them like matches above its limit: it is `incomplete` if derived data keeps any match.

**Cost.** That also holds for later limited erasures of other patterns in those rows.

**Test.** `TestRepeatOfACanceledErasureReportsTheMatchesThatAlertsKeep` and, for the states of rules, `TestErasureWithOmittedMatchesExaminesRuleStates`, which failed without the fix.
