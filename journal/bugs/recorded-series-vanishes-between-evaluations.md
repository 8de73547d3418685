# A recorded series vanished between two evaluations without a warning

Status: open

Found by an independent model tester.

**Symptom.** With an interval of 4m30s, instant queries lacked the series for 40 s of each interval.

**Cause.** A sample is stored about 70 s after its time, when the previous one has left the lookback.

**Fix.** Partial. The query has a warning. If a group's schedule permits the gap, the selector is counted with the query's lookback and with one that
reaches the previous evaluation, so the warning appears only when a series is missing. The series itself is still absent. Evaluating earlier
would give samples that lack data. Repeating the last sample would change `sum_over_time` and `count_over_time`. A longer lookback for
recorded series near the newest epoch would show it, but needs a lookback for each series in every path of the PromQL engine, and was not
tried.

**Failed attempt.** The API added the previous samples at the time of the due evaluation, as an overlay. On real processes the series was then present. But the same query under the returned snapshot lacked it,
against the promise of identical results, because no epoch has the schedule of the rules. `count_over_time` of that series in the same expression was 2 instead of 1, and `timestamp` gave the time of a sample
that was never stored. A fix needs that schedule in each epoch, and the lookback for each series.

**Limit.** A query that names a snapshot has no warning, since that depends on the present. Nor has a selector in a subquery, or a group
that is more than `max_wait` and a minute behind.

**Cost.** While a group's schedule permits the gap, a query also counts each such selector under two lookbacks.

**Test.** `checkPendingSeries` in `TestEvaluationWaitsForCoverage`.
