# A gauge such as `max_rps` is taken for the requests

Status: open

- **Found by** a model developer, in a search for the mistake of [named rates](investigation-named-rate-overrides-counter.md) elsewhere (`investigation_qualified_rate_gauge`).
- **Symptom.** A constant `max_rps` of 500 hides a fall of `http_requests_total` by 97%.
- **Cause.** Since before 0.6.0, a gauge of requests with a word such as `rps` or `rate`, or with the unit `/s`, is a throughput whatever its other words, and
  the greatest throughput is the traffic.
- **Open.** No fix was attempted. The rules of named rates would also drop `shop_rps`, and prefer a small counter or sampled spans to a real `rps`, which
  release 0.5.0 examines. They need a measurement on the recordings first.
- **Test.** `TestKnownBugOfAQualifiedRateGauge` has the expected failure.
