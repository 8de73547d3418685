# Recorded samples stay low after their data has arrived

Status: open

Known from the design journal.

**Symptom.** A recording rule that is evaluated after `max_wait` stores a value without the late records. Queries show it for good, and an alert on a low value can fire.

**Cause.** Each time has one result, which a new owner repeats as a duplicate.

**Fix.** Partial: no alert resolves by such samples, because they are recomputed first. Storing the correction was not built. Of two samples of one time the greater counts, so it would correct sums, but not ratios or minima,
and a series that should be absent cannot be removed. That needs a revision in each sample.

**Test.** `TestIncompleteRecordedSamplesResolveNoAlert` has the expected failure.
