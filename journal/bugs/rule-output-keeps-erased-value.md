# The results of rules kept an erased value

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a `complete` erasure, a label that an alert's template had copied kept the value. So did recorded series and `ALERTS` after one with `--service`.

**Cause.** Labels were masked by their own name, and the rows of rules by their own service, which an aggregation drops.

**Fix.** A templated label gets the mask of its source. Masking every equal label was rejected, because `namespace` often equals `app`. A limited erasure ends with a second scan, which masks the collected values in the rows of rules.

**Cost.** If a tenant has rules, a limited erasure that has masked a row also reads the tenant's metrics of its time range. That needs a finalized upgrade.

**Test.** `TestTemplatedLabelOfAnAlertGetsTheMaskOfItsSource`, `TestResultsOfRulesLoseOnlyTheValuesOfTheScope`, `TestLimitedErasureAlsoScansTheResultsOfRules`.
