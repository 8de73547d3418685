# The default of a copied label made an erasure incomplete

Status: fixed

**Found by** an independent model tester, before the release.

**Symptom.** An erasure had masked every address that a rule had copied to `customer`, but was `incomplete` because other series had `customer="anonymous"`. A repeat ended in the same way.

**Cause.** Every unmasked value of such a label was taken for a copy whose rows had expired.

**Fix.** Only a collected value is reported.

**Cost.** None. A copy whose logs have really expired [is told by its time](recorded-label-keeps-unmatched-copy.md).

**Test.** `TestOnlyRecordedLabelsOfUnknownOriginAreReported`, which failed without the fix.
