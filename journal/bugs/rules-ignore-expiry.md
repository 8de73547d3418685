# Rules evaluated expired ranges as empty

Status: open

Known from the documents.

**Symptom.** A rule with a range beyond its signal's retention gave a result that counted as complete. With 2 days of retention, `absent_over_time(m[3d])` fired, and `count_over_time(m[3d]) > 0` resolved, a day early.

**Cause.** The evaluation did not look at the snapshot's `RetainedFrom`.

**Fix.** Partial: the evaluation is marked incomplete, in the rules API and in `epochstore_rule_evaluations_total`. Holding every alert was
rejected: with a range of 30 days and a retention of 14, each would stay for 16 days. Failing the rule would lose its pages.

A condition that further records can change in only one direction is also evaluated at a later time: the present one plus the range minus the retention. That reads a subset of the records of each evaluation
until then, so a true presence or a false absence is proven for all of them. The state keeps only that time, and no expired record. No proven result can lose a page or keep a false alert.
Such an alert keeps the time of its last real result, or a limited erasure would take its labels for those of masked rows (`TestLimitedErasureMasksAProjectedAlert`, seen failing).

An independent model tester found that an erasure no longer resolved such an alert, and that a raised retention discarded the projections. They now leave out the records that can expire before the next
evaluation, and apply whenever their own records can have expired, whatever the retention (`TestProjectionAppliesOnlyOnceItsRecordsCanHaveExpired`, seen failing).

A projected alert ends if an erasure or a redaction rule would mask its labels, or their value would be sent until the erasure's end (`TestProjectionKeepsNoAlertWithAnErasedValue`).
At first a match in an annotation ended it too, which an independent model tester showed with a constant address. That text is now masked (`TestProjectionKeepsAnAlertWhoseAnnotationIsMasked`, seen failing, and rerun on processes).

**Open.** A join is projected only as a whole, so it loses the proof of one side if the other has a short range, the opposite direction, or an alert of its own absence. That needs a projection for each operand. Other conditions follow the remaining records. An average or a comparison of two series needs the expired values, which retention has to delete. Records that expired before the
rule's first evaluation are the same data as none.

**Failed attempt** (a85bfa4e, undone). An alert whose syntax detected an absence stayed pending until its range had passed the expired times. When a condition became false, its last true
evaluation was repeated, and the alert was held in the same way if that was false too. An independent model tester broke both halves, each with a worse result than this bug:

- Lost pages, without any fault. `sum by (job) (errors) > 3 * sum by (job) (avg_over_time(errors[30d]))` stayed pending through a spike from 1 to 1,000, because a sum on the lower side of a comparison
  counted as an absence. So did the same with `quantile_over_time`, `sum by (job) (predict_linear(free_bytes[30d], 3600)) < 0` and `errors > 2 * max_over_time(errors[30d] offset 1m)`.
- A false alert for the range minus the retention. `sum(sum_over_time(requests[20s])) < 10 * sum(avg_over_time(requests[1d]))` fired while a sender stalled beyond `max_wait`. Its backlog made the
  repeated evaluation false, which was attributed to expiry.

The syntax does not show whether a series had records in the expired times, so even a delay of `absent_over_time` alone postpones true pages.

**Cost.** A second query in each evaluation of such a rule, while a presence is true or an absence is false. Two optional fields in the state, which a node of 0.5.0 drops. The labels of such an alert outlive their rows until its range has passed.

**Test.** `TestExpiryChangesNoAlertOnAPresence`, seen failing on real processes, and `TestMonotonicity`. `TestExpiryFiresNoAlertOnAnAbsence` has the expected failure, and `TestRangeIntoExpiredTimesIsIncomplete` covers the mark. `TestSpikeFiresAlthoughItsBaselineExceedsTheRetention` and
`TestBacklogResolvesAnAlertWhoseBaselineExceedsTheRetention` have the counterexamples, and were seen failing with the attempt.
