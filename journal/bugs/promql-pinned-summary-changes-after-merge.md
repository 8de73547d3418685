# A pinned PromQL result of a summary changed after a merge

Status: fixed

**Found by** an independent model tester.

**Symptom.** Under one snapshot, `max(latency)` was 0.7 and later empty.

**Cause.** A staleness marker without quantile values ended each quantile that any point of its stored run had.

**Fix.** As in Prometheus, a marker ends only the quantiles that it lists.

**Test.** `TestRandomQueriesAgreeWithPrometheus`, `TestMemtablesAndPartsGiveTheSameAnswers`.
