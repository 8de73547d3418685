# The repeat of a canceled pattern with a context left its value in an incident

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a cancel, a repeat of `token=(?P<value>\w+)` was `complete`, and an alert kept the token without `token=`.

**Cause.** The values of the canceled erasure were deleted with its key, and only the keys of attribute rules were remembered.

**Fix.** All patterns with an anchor or a `value` group count as one more attribute, so the repeat is `incomplete`. A hash of the pattern itself could reveal a value.

**Cost.** That also holds for later erasures of other such patterns in those rows.

**Test.** `TestRepeatOfACanceledErasureReportsTheValuesOfAPatternWithAContext`, which failed without the fix.
