# The explorer read `<>` as `<`

Status: fixed

**Found by** an independent model tester.

**Symptom.** `service <> cart` became `service < "> cart"`, and matched nothing.

**Cause.** The pattern lacked that spelling, which the API accepts.

**Fix.** It is read as `!=`.

**Test.** `TestChartsSeparateResourcesAndKeepBurstsInTheirStep`.

It was seen failing without the fix.
