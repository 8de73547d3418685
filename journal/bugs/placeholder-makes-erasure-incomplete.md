# A line with `user=-` made a limited erasure incomplete

Status: fixed

**Found by** an independent model tester.

**Symptom.** The status reported a recorded label `user` that was only `-` or `null`. This was a regression from before the release.

**Cause.** A label that a mask changes counts as a copy unless its value is collected, and such values never are.

**Fix.** Punctuation alone, `true`, `false` and `null` are no copy.

**Cost.** None.

**Test.** `TestLimitedErasureReportsNoPlaceholderAsACopy`, which failed without the fix.
