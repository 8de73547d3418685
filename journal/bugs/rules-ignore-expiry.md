# Rules evaluated expired ranges as empty

Status: fixed

Known from the documents.

**Symptom.** A rule with a range beyond its signal's retention gave a result that counted as complete. With 2 days of retention, `absent_over_time(m[3d])` fired, and `count_over_time(m[3d]) > 0` resolved, a day early.

**Cause.** The evaluation did not look at the snapshot's `RetainedFrom`.

**Fix.** The evaluation is marked incomplete. An alert whose syntax detects an absence stays pending until its range has passed the times that had expired at its start. When a condition becomes false, its last true
evaluation is repeated; if that is false now, the alert is held in the same way. Holding every alert was rejected: with a range of 30 days and a retention of 14, each would stay for 16 days. Failing the rule would lose its pages.

**Cost.** One more query when such a condition becomes false. Those alerts can be late by the difference between range and retention. After that wait, a count below a positive limit fires although it lacks the expired part.
A side of `or` and a divisor do not wait, because an unrelated page would. Recorded series are not followed to their expired inputs.

**Test.** `TestRangeIntoExpiredTimesIsIncomplete`; `TestExpiryNeitherFiresNorResolvesAnAlert`, seen failing.
