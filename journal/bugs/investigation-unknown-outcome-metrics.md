# Failures in some counters of proxies give `no_anomaly`

Status: open

**Found by** an independent model tester (`investigation_unknown_outcome_metrics`). 0.5.0 has it too.

**Symptom.** Half of the requests failed in `envoy_http_downstream_rq_xx{envoy_response_code_class="5"}`, `nginx_ingress_controller_requests{status="502"}` or `response_total{classification="failure"}`.
Beside `up`, the verdict was `no_anomaly`. So it was for `istio_requests_total{response_code="0"}`, which counts requests without a response.

**Cause.** Without metadata, the first two are gauges, because their names lack `_total`. The labels of the first and the third have no role. Istio's 0 is no HTTP status, and counts as a success. A service is `inconclusive` only if none of its metrics has a known meaning.

**Fix.** None was built. It takes these names and labels in `internal/semconv`, and a new classification in the rollups, which must start with a cluster version. Making every service with an unknown metric `inconclusive`
would apply to nearly all that Prometheus scrapes.

**Cost.** None.

**Test.** `TestKnownBugOutcomesOfProxiesAreNoSymptom` has the expected failure.
