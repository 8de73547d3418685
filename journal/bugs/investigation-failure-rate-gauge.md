# A gauge of failures per second was never a symptom

Status: fixed

- **Found by** an independent model tester, as a lead.
- **Symptom.** `failed_requests_per_second` rose from 0 to 8 of 20 requests, and a fleet-wide request gave `no_anomaly`.
- **Cause.** A gauge of failures had a meaning only as a share. This one had none, or was a latency if it ended in `per_sec`.
- **Fix.** A name that ends in `per_second` has the class of the counter with its other words, if those are all known. It is tested like that counter,
  against the same share of the requests.
- **Test.** `TestAGaugeOfFailuresPerSecondCountsLikeACounter`, seen failing.
- **Cost.** Rollups of 0.5.0 with such a gauge are rebuilt at their first read.
