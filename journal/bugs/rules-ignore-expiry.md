# Rules evaluated expired ranges as empty

Status: fixed

Known from the documents.

**Symptom.** A rule with a range beyond its signal's retention gave a result that counted as complete.

**Cause.** The evaluation did not look at the snapshot's `RetainedFrom`.

**Fix.** The evaluation is marked incomplete, in the rules API and in `epochstore_rule_evaluations_total`. Holding its alerts like late data
was rejected: with a range of 30 days and a retention of 14, every alert would stay for 16 days. Failing the rule would lose its pages.

**Test.** `TestRangeIntoExpiredTimesIsIncomplete`.
