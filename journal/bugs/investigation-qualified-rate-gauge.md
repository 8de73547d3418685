# A gauge such as `max_rps` is taken for the requests

Status: limit

- **Found by** a model developer, in a search for the mistake of [named rates](investigation-named-rate-overrides-counter.md) elsewhere (`investigation_qualified_rate_gauge`).
- **Symptom.** A constant `max_rps` of 500 hid a fall of `http_requests_total` by 97%, and its own fall was a cause beside a steady counter.
- **Cause.** Since before 0.6.0, a gauge of requests with a word such as `rps` or `rate`, or with the unit `/s`, is a throughput whatever its other words, and
  the greatest throughput was the traffic.
- **Fix.** The data decides, and no word. A gauge whose maximum hardly ever changes is a setting, to which counters, spans and other gauges are preferred.
  One that varies must have over twice the requests of the greatest counter.
- **Failed attempt.** With the counter only in the check of `no_anomaly`, a loss that was older than the window was still missed. Testing the counter in any case made the fall of `admin_requests_total` from 1.2/s
  a cause beside a steady `http_rps` of 300/s, as an independent model tester found. That was undone, so a varying gauge hides a loss in a counter with under half its count, as in 0.5.0.
- **Limit.** The fall of a gauge that nothing outranks is still a cause. It is the same data as a real loss of a constant load, or beside a counter of a few routes.
  The words of a name that ends in `per_second` stay for that reason: without them, `throttled_requests_per_second` would be such a cause, which it is not in 0.5.0.
- **Test.** `TestARateGaugeIsTheTrafficOnlyIfItMeasuresMoreRequests`, seen failing. `TestKnownBugALoweredSettingIsALossWithoutOtherRequestCounts` and `TestTheLossOfASmallCounterBesideAMeasuredRateIsNoCause` have the limit.
- **Cost.** A loss in a gauge that was exactly constant is missed beside a small counter.
