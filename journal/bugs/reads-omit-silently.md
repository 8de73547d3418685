# Three reads omitted or rounded data without a notice

Status: open

Known from the documents.

**Symptom.** A Jaeger search omitted the spans that ended over 48 hours from its range or its matches. `query_exemplars` omits an OTLP exemplar whose point is over 65 minutes
later. An export as OTLP rounds fractional histogram counts.

**Cause.** Spans are stored by their end and exemplars by their point, and the reads have fixed margins. OTLP's counts are integers.

**Fix.** Partial. From cluster version 6, Jaeger's searches and lookups have no margin towards later times. Those rows are in no colder tier than the matches.

**Open.** These were rejected by design, without an attempt in code:

- `jaeger_omits_earlier_spans`. Only a missing parent suggests an earlier span, and that is the same data as a trace whose root is still running. The newest traces are such, so most
  searches would read the trace filters of all retention, and fail while the bucket is down.
- `exemplar_far_from_its_point_is_omitted`. Without the margin, an hour of last month would read a month of points, since no index has the times of exemplars. Remote write gives a distant
  exemplar its own row. For OTLP that would add a row to each export of an SDK that repeats its old exemplars.
- `otlp_export_rounds_counts` has no fix: `count` and `bucket_counts` are unsigned integers in OTLP.

**Cost.** A search or lookup of an old range opens the parts from there to the present, like a lookup without a range. That was not timed.

**Test.** Three cases of `TestSpanConventions`, seen failing. `TestParentIsFoundDaysBeforeItsChild`, `TestExemplarIsFoundByItsOwnTime` and `TestExportedBucketsAddUpToTheCount` have the
expected failures.
