# A limited erasure leaves its card number in the alert of another service

Status: open

**Found by** an independent model tester, as a regression of the [fix that keeps such alerts](limited-erasure-masks-alerts-of-other-services.md).

**Symptom.** `--cards --service checkout` masked a number in the logs of checkout. Alerts of `shop/checkout` and `gateway` kept the same number, and the status listed nothing as remaining.

**Cause.** The job `shop/checkout` counted as another service. The alert of another service loses only collected values, and matches that need no context are collected only from identifiers, or if a LogQL rule reads log fields.

**Fix.** Partial: a job whose part after the namespace is a selected service counts as that service. The alert of `gateway` still keeps the number. Collecting every match of a limited erasure was not built; it needs a result
for more than the 16,384 values that an erasure can hold. Applying the pattern to every alert again would irreversibly mask the IDs of other services.

**Cost.** None.

**Test.** The case "its job" of `TestLimitedErasureKeepsTheAlertsOfOtherServices`, seen failing. `TestLimitedErasureMasksItsCardInTheAlertOfAnotherService` has the expected failure.
