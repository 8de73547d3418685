# Recorded samples stay low after their data has arrived

Status: open

Known from the design journal.

**Symptom.** A recording rule that is evaluated after `max_wait` stores a value without the late records. Queries show it for good, and an alert on a low value can fire.
So does one that [names its service](late-stream-delays-rules-of-other-services.md), when a pod starts on a late host or fails over to a late gateway that has not carried that service.

**Cause.** Each time has one result, which a new owner repeats as a duplicate.

**Fix.** Partial: no alert resolves by such samples, because they are recomputed first. Storing the correction was not built. Of two samples of one time the greater counts, so it would correct sums, but not ratios or minima,
and a series that should be absent cannot be removed. That needs a revision in each sample.

**Experiment.** A row one nanosecond after the sample can be that revision. PromQL then read a correction from 90 to 40, and a marker removed a sample. But native aggregates read both rows,
and gave a sum of 130 and a count of 2, so each correction would make them wrong. The recomputation and its state were therefore not built. Native reads and exports would first have to hide a replaced row.

**Cost.** The recomputation of such samples adds queries before an alert resolves; not measured.

**Test.** `TestIncompleteRecordedSamplesResolveNoAlert` has the expected failure.
