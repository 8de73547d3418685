# An erasure with `--service` masked the alerts of other services

Status: fixed

**Found by** an independent model tester.

**Symptom.** `--cards --service checkout` masked an ID in an alert of `ledger`. Under faults, `--attribute` did the same to ledger's own address.

**Cause.** Patterns applied to every alert. One mention of the selected service, such as in a gap or inside `checkout-worker`, selected a whole incident. And values
were collected from all the evidence of such a report, and then masked in every document. The tester's second case was not repeated, so which of the last two caused it is not known.

**Fix.** Each alert is decided alone: one of another service loses only the collected values, unless its query, labels or summary name a selected service.
Values are collected only from the elements of a report that name one. A report that names a selected service is still masked whole, because it can quote that service's rows under the name of a dependency.

**Cost.** None.

**Test.** `TestLimitedErasureKeepsTheAlertsOfOtherServices`, `TestLimitedErasureCollectsNoValueFromTheEvidenceOfAnotherService`. Both failed without the fix.
