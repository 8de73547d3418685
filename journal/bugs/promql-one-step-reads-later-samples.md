# PromQL counted later samples at a single step

Status: fixed

**Found by** an independent model tester.

**Symptom.** `last_over_time(sum(increase(x[1h]))[1h:1h])` gave 2,660 for an hour in which Prometheus gives 0.

**Cause.** A digest takes every scanned sample as inside its window, and the scan reached the end of the request instead
of its last step.

**Fix.** `findLoadedRange` ends at the last step, for every reader of samples.

The same review found that a digest skipped staleness markers, although one can replace a sample of its millisecond. A
marker is now a segment without samples, so that such an overlap selects the plain path. That path also answers if the
digests exceed the memory limit, and no longer pays for them.

**Test.** `TestRandomQueriesAgreeWithPrometheus` compares random expressions over three layouts with Prometheus's own
translator, database and engine. Also `TestDigestsGiveTheResultsOfSamples` and
`TestSamplesReplaceDigestsThatExceedTheMemoryLimit`.

Near the memory limit, a 422 depended on how many parts hold a series. That is
[another bug](promql-memory-refusal-depends-on-layout.md).
