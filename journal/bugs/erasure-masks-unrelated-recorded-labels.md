# An erasure masked unrelated labels of recorded series

Status: fixed

**Found by** an independent model tester, before the release.

**Symptom.** An erasure of `cvv=500` masked `status="500"` in the series and alerts of a rule on another service. So it did with `/admin/users` for the user `admin`, and with
`customer="example"` for an address at `example.com`.

**Cause.** The [masking of derived labels](renamed-label-keeps-erased-value.md) took a possible source for a certain one: every capture of a `pattern` or `regexp` stage,
every derived label under a pattern with a context, and every substring of a collected value.

**Fix.** A label is masked only if its rule names a selected key as its source, and loses only whole values. The suffix of a flattened key, as in `order_id`, is no such proof.
A label of a possible source is kept, and makes the erasure `incomplete` if it equals a collected value that is no short number.

**Cost.** A real copy of a possible source needs a second erasure, and [some copies](deleted-rule-keeps-unmatched-copy.md) are missed.

**Test.** `TestLabelWhoseSourceIsOnlyPossibleIsNeverMasked` and `TestOnlyRecordedLabelsOfUnknownOriginAreReported`, which failed without the fix.
