# PromQL missed a warning of conflicting counter resets

Status: fixed

**Found by** Prometheus's `promqltest`, of which 7 cases failed.

**Symptom.** `histogram_count(sum_over_time(x[2m]))` had no warning if the conflict involved the first histogram.

**Cause.** That histogram's reset hint depends on the sample before the range, which a scan did not read.

**Fix.** A selector under a function that can give the warning also reads the 5 minutes before its range. That is its
cost, also under `timestamp` and `absent`, which the engine marks alike. Five cases still differ, in a hint that no
response shows; all native histogram queries would have to pay for them.

**Test.** `TestPrometheusSuite`, and `TestRandomQueriesAgreeWithPrometheus`, which compares all warnings.
