# Changes of sampling and of the mix were causes

Status: fixed

**Found by** an independent model tester (`harmless_change_is_cause`), in the fix of [a hidden outage](investigation-harmless-hypothesis-hides-outage.md).

**Symptom.** Less sampling beside sparse logs, a busier route with its usual 404s, and a busier slow route in a histogram without routes gave `cause_found`.

**Cause.** Logs below half the request rate cast no doubt on lost spans. Any loss of successes ruled out a new mix, although each operation was as before. The
mean of a metric ignored the operations in sampled spans.

**Fix.** Logs from a tenth of the request rate count again, and give `inconclusive`: a loss beside a background log is the same data as less sampling. After a
loss of successes, an operation still explains its share if it succeeds about as often as before, in spans and for the rejections in metrics. The mix of the spans discounts the mean latency of a metric.

An operation that displaces the others has [its own entry](investigation-displacing-route.md).

**Cost.** A real loss of requests beside a background log of a tenth of their rate is `inconclusive`.

**Test.** `TestLogsThatKeepTheirRateCastDoubtOnLostSpans`, `TestAnOperationThatKeepsItsShareOfBadOutcomesIsANewMix`,
`TestSampledSpansShowTheMixOfAMetricWithoutRoutes`.
