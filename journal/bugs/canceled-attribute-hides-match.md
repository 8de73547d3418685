# After a canceled erasure of an attribute, one by value kept the value in alerts

Status: limit

**Found by** an independent model tester.

**Symptom.** `--attribute email` was canceled after its scan. A limited erasure of one address was then `complete`, and an incident of another service kept it.

**Cause.** Only collected matches [counted as unfinished](repeated-erasure-forgets-canceled-matches.md), although a pattern or a value can also match the value of an attribute.

**Fix.** For an erasure with such a rule, the collected values of attributes count too: after a cancel, and for the [wait](repeat-ends-before-cancel.md) while the other runs.

**Why the reverse order stays.** After a canceled erasure by value, `--attribute` finds a mask under its key, and collects nothing. That mask is the same as one of a complete erasure or of a redaction rule, and the value is deleted.
So it cannot search for the copies. The only answer that never leaks is `incomplete` for every later erasure of any attribute in those rows, which was not built.

**Cost.** A canceled erasure of an attribute can [make unrelated ones `incomplete`](canceled-erasure-makes-others-incomplete.md) too.

**Test.** `TestErasureOfMatchesLacksTheValuesOfACanceledAttribute`, which failed without the fix. `TestErasureOfAnAttributeLacksTheMatchesOfACanceledOne` is an expected failure.
