# Any request span discarded the latency and throughput in metrics

Status: fixed

**Found by** an independent model tester (`investigation_spans_suppress_metrics`).

**Symptom.** A histogram with 30 times the latency gave `no_anomaly` if only a probe or an admin route was traced.

**Cause.** The presence of spans was taken to mean that they cover the requests.

**Fix.** Spans replace those metrics only if they stand for half of the requests of the baseline, or show the same change. Judging that by the current
window took late spans for untraced requests, and blamed a harmless release. Keeping tail quantiles beside sampled spans changed 3 of 28 recorded controls,
so those stay replaced.

**Cost.** The metrics of latency and throughput of a partly traced service are searched too; not measured.

**Test.** `TestAFewSpansDoNotReplaceTheMetricsOfRequests`.
