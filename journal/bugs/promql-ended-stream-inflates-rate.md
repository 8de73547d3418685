# A lone sample of a concurrent stream inflated `rate`

Status: fixed

**Found by** an independent model tester (`promql_ended_stream_inflates_rate`).

**Symptom.** `sum(rate(m[5m]))` was 350 to 1,887 instead of 10 to 20 when one of two OTLP streams ended, started or exported less often.

**Cause.** Concurrency was decided from the query's range, where a first or last sample does not alternate.

**Fix.** A label set with several streams also loads 6 minutes on each side. A stream that keeps its interval around a sample of another is concurrent too. At the end of the data,
a new stream is distinct until the other is overdue, unless they differ only in a version. Starting a counter anew at every succession was not built: Prometheus continues it.

**Cost.** Two more scans for such a selector, whose samples count toward its memory. An instant rate over a succession loads samples instead of digests.

**Test.** `TestInstantQueryEqualsTheStepOfAnyRangeQuery`, `TestNewStreamIsDistinctBeforeTheOtherIsDue`.
