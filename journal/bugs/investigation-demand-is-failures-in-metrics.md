# More requests, or a new mix, were failures in metrics

Status: fixed

**Found by** an independent model tester (`investigation_more_requests_are_failures_in_metrics`).

**Symptom.** An error counter that stayed at 2% of eight times the requests, and a busier route with its usual errors, were causes.

**Cause.** Metrics lacked two harmless hypotheses of logs and spans.

**Fix.** An error counter shares the discount for demand with error logs, and a share is compared by route as a mean duration is. That is one more query
for each such symptom.

**Cost.** One more query for each symptom in a share of a metric with routes.

**Test.** `TestAnErrorCounterIsComparedWithItsDemand`, `TestAShareInMetricsIsComparedByRoute`.
