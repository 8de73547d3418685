# A harmless hypothesis hid an outage

Status: fixed

**Found by** an independent model tester (`investigation_harmless_hypothesis_hides_outage`).

**Symptom.** Retried 401s, 404s of a lost route, a slow release with new span names, and lost requests beside a background log gave `no_anomaly`.

**Cause.** A crawler, a new mix and a new operation were accepted without their prediction that the usual requests go on. Any log of a tenth of the request
rate proved a change of sampling.

**Fix.** Those hypotheses fail once the usual requests have lost 20% to bad outcomes, or a third to new operations, in spans and in metrics. With 20% for
both, 2 of 72 harmless new routes became a cause. Logs that keep their rate give `inconclusive`. Counting them only from half the request rate
[made sampling a cause](investigation-harmless-change-is-cause.md).

**Cost.** A harmless change of sampling beside logs that keep their rate is `inconclusive`, where it was `no_anomaly`.

**Test.** `TestAHarmlessHypothesisMustPredictTheUsualRequests`, `TestLogsThatKeepTheirRateCastDoubtOnLostSpans`.
