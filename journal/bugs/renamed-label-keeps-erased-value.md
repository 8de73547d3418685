# A label that a rule had renamed kept an erased value

Status: fixed

**Found by** the developers, in the code.

**Symptom.** A recorded series kept a value after a `complete` erasure if `label_replace`, `label_join`, a LogQL parser or the template of a deleted rule had moved it to another label.

**Cause.** Nothing told from which field the label of a result comes.

**Fix.** The tenant's rules are analyzed for the labels that they derive from a selected key, also through other rules. The scan of results, which an unlimited erasure now has too,
masks the collected values in those.

Any other recorded label with a selected value is kept. It makes the erasure `incomplete`, unless a current rule sets it or a sender's metric has such a value under that name.
Masking every equal label was rejected, because `namespace` often equals `app`. The time of a rule file cannot tell a changed rule, because evaluations are dated before it.

Masking labels of a possible source [was a loss](erasure-masks-unrelated-recorded-labels.md). [Some copies](deleted-rule-keeps-unmatched-copy.md) are still missed. A changed LogQL rule without `by` is taken at its present text.

**Cost.** If a tenant has rules, an erasure by attribute or context reads its metrics twice.

**Test.** `TestLabelThatARuleDerivesLosesTheErasedValue`, `TestOnlyRecordedLabelsOfUnknownOriginAreReported`, and `TestErasureMasksOrReportsTheLabelsThatRulesHaveRenamed`, which failed without the fix.
