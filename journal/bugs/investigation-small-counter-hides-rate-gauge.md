# Any counter or span hid a loss in `requests_per_second`

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** The gauge fell from 400/s to 12/s beside `config_reload_calls_total` at 0.8/s, or the spans of a background job, with `no_anomaly`.
- **Cause.** [An earlier fix](investigation-named-rate-overrides-counter.md) ranked such a name below every other count, whatever its size.
- **Fix.** That rule is deleted. [The data ranks](investigation-qualified-rate-gauge.md) every gauge alike.
- **Test.** `TestARateGaugeIsTheTrafficOnlyIfItMeasuresMoreRequests`, seen failing.
- **Cost.** None.
