# A resource with only an identity had a `target_info`

Status: fixed

**Found by** an independent model tester.

**Symptom.** `sum({job="bare"})` was 6 where Prometheus gives 5.

**Cause.** Prometheus writes no `target_info` without a further attribute. It showed once selectors without a name returned that metric.

**Fix.** From cluster version 4 the scan applies the same rule. A listing of names without `match[]` can still include `target_info`.

**Test.** `TestResourceWithOnlyAnIdentityHasNoTargetInfo`.
