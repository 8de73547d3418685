# A limited erasure reset an unrelated alert

Status: fixed

**Found by** an independent model tester (`limited_erasure_resolves_unrelated_alert`).

**Symptom.** An erasure of one service's logs resolved an alert on another service's metric, which was then pending again.

**Cause.** `MaskState` dropped the scope.

**Fix.** `Masker.ForResult` masks by provenance. A result that was computed after the rows were masked has no value of the scope. In an earlier one,
only series of the selected jobs, and only collected values, are masked. An alert whose label gets or loses a mask keeps its start.

**Cost.** From cluster version 6, the catalog records when an erasure has masked its rows.

**Test.** `TestLimitedErasureMasksOnlyTheAlertsOfItsRecords`, `TestAlertKeepsItsStartWhenItsLabelGetsOrLosesAMask`.
