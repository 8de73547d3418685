# A route that displaces the usual requests is a cause

Status: open

**Found by** an independent model tester (`harmless_change_is_cause`).

**Symptom.** A new slow route that takes 45% of a constant request rate gives `cause_found`, where 0.5.0 gave `no_anomaly`. In metrics, so does a route that
replaces successes at its usual share of failures.

**Cause.** A slow release that renames some operations gives the same sums, and [must not pass as healthy](investigation-harmless-hypothesis-hides-outage.md).

**Fix.** None. The report should state both readings and be `inconclusive`, unless a release decides. That was not tried.

**Test.** `TestKnownBugANewRouteThatDisplacesOthersIsACause`.
