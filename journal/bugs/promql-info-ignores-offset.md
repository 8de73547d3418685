# `info()` ignored `offset` and `@` below a function

Status: fixed

**Found by** an independent model tester.

**Symptom.** `info(rate(errors_total[5m] offset 1h))` put old errors under the new release.

**Cause.** The engine takes the time of the info metrics from the selectors of the argument, which a result without
modifiers had replaced.

**Fix.** The argument's reference time is found first, and is set on the selector of its result. Not rewriting the
argument was rejected, because its ties would depend on map order.

**Test.** `TestRandomQueriesAgreeWithPrometheus`.
