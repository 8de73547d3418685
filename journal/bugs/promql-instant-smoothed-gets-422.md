# An instant query with `smoothed` or `anchored` got 422

Status: fixed

**Found by** an independent model tester.

**Symptom.** `sum(rate(x[5m] smoothed) * 60)` over 20 series exceeded the memory limit.

**Cause.** The estimate took the lookback that these modifiers add to a window for steps, of 1 ms each.

**Fix.** It counts that lookback as part of the window.

**Test.** `TestMemoryOfFewStepsDoesNotDependOnTheirInterval`.
