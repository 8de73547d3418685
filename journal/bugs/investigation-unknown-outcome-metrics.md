# Failures in some counters of proxies give `no_anomaly`

Status: fixed

**Found by** an independent model tester (`investigation_unknown_outcome_metrics`). 0.5.0 has it too.

**Symptom.** Half of the requests failed in `envoy_http_downstream_rq_xx{envoy_response_code_class="5"}`, `nginx_ingress_controller_requests{status="502"}` or `response_total{classification="failure"}`.
Beside `up`, the verdict was `no_anomaly`. So it was for `istio_requests_total{response_code="0"}`, which counts requests without a response.

**Cause.** Without metadata, the first two are gauges, because their names lack `_total`. The labels of the first and the third have no role. Istio's 0 is no HTTP status, and counts as a success. A service is `inconclusive` only if none of its metrics has a known meaning.

**Fix.** `internal/semconv/products.go` has the instruments and labels of these metrics, by name. A general rule would be wrong: `classification` is also on Linkerd's closed connections, and a `response_code` of 0 is a success elsewhere.
Istio's 0 is a rejection, like 499: as a failure, it made clients that hang up a failure of the service, as an independent model tester found.
Before cluster version 6, the rollups follow `DescribeMetricIn050`. Stored rows keep their types.

**Cost.** After `finalize-upgrade`, the rollups of the services with these metrics are rebuilt at their first read. The failures of a proxy name its service, not the backend. Products outside the table remain unknown.

**Test.** `TestOutcomesOfProxiesAreSymptoms`, whose cases were expected failures or failed under the earlier rules, and `TestUpgradeAddsTheMetricsOfProducts`. The tester's cases pass on real processes.
