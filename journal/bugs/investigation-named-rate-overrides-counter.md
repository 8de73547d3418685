# A gauge that is named as a rate overrode a counter and spans

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** A constant `max_requests_per_second` hid a fall of `http_requests_total` by 95%, with `no_anomaly`. A fall of `throttled_requests_per_second` was
  a cause although the counter or the spans were steady.
- **Cause.** The first fix of [partial losses](investigation-partial-loss-in-metrics.md) took every gauge of requests that ends in `per_second` for a throughput,
  and the throughput with the greatest sum is the traffic of a service.
- **Fix.** Each word of the name must be a known noun, protocol or direction of requests. Otherwise the gauge has no meaning, and is no longer a latency if it
  ends in `per_sec`. A gauge that remains is [ranked by its data](investigation-small-counter-hides-rate-gauge.md).
- **Failed attempt.** Removing the gauge beside spans made `error_rate` a false cause in `large/services_400/11032`. It therefore still weighs other gauges.
- **Test.** `TestAGaugeThatIsNamedAsARateNeverOverridesOtherRequestCounts`, seen failing. `TestAGaugeThatIsNamedAsARateShowsALoss` has the opposite.
- **Cost.** As in 0.5.0, a gauge with the prefix of an application, such as `shop_requests_per_second`, shows no loss without the unit `/s`.
