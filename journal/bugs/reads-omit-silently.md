# Three reads omitted or rounded data without a notice

Status: open

Known from the documents.

**Symptom.** A Jaeger search omitted the spans that ended over 48 hours from its range or its matches. `query_exemplars` omits an OTLP exemplar whose point is over 65 minutes
later. An export as OTLP rounds fractional histogram counts.

**Cause.** Spans are stored by their end and exemplars by their point, and the reads have fixed margins. OTLP's counts are integers.

**Fix.** Partial. From cluster version 6, Jaeger's searches and lookups have no margin towards later times. Those rows are in no colder tier than the matches.

**Notices.** The remaining omissions are stated, which does not fix them. From cluster version 6, a trace without its root has a warning with the start of the search, and so has `dependencies` if it misses a parent.
`query_exemplars` has an info if the snapshot can have later points than it reads. An exemplar that is over 5 minutes later than its own point, which takes a wrong clock, and the rounding have none.

**Lead**, read or seen once, not reproduced: a Jaeger trace with two roots omits its old spans without a warning.

**Open.** Both attempts found the omitted data, and were undone. They ran on three real nodes with 57 days of cold data.

- `jaeger_omits_earlier_spans`. The attempt searched all earlier times for a trace without its root, and for the missing parents of `dependencies`. But a missing parent is also a root that is still running, was not sampled or
  belongs to a browser. A search for 20 such traces of the last minute read 60 parts instead of 3. With the bucket down, that search and `dependencies` got 503, where they are answered now.
- `exemplar_far_from_its_point_is_omitted`. The attempt read all later points, since no index has the times of exemplars. For an hour of 50 days ago, it read 52 parts instead of 1, and took 3.0 s instead of 0.09 s, in one run.
  That grows with the age of the range, in each request of a dashboard. Remote write gives a distant exemplar its own row. For OTLP that would add a late row to each export of an SDK that repeats its old exemplars.
- `otlp_export_rounds_counts` has no fix: `count` and `bucket_counts` are unsigned integers in OTLP.

**Cost.** A search or lookup of an old range opens the parts from there to the present, like a lookup without a range. That was not timed.

**Test.** Three cases of `TestSpanConventions`, seen failing. `TestPossibleOmissionOfEarlierSpansIsStated` and `TestExemplarsStateTheEndOfTheirSearch` have the notices. `TestParentIsFoundDaysBeforeItsChild`, `TestExemplarIsFoundByItsOwnTime` and `TestExportedBucketsAddUpToTheCount` have the
expected failures.
