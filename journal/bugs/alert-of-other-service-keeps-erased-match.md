# A limited erasure left its card number in the alert of another service

Status: fixed

**Found by** an independent model tester, as a regression of the [fix that keeps such alerts](limited-erasure-masks-alerts-of-other-services.md).

**Symptom.** `--cards --service checkout` masked a number in the logs of checkout. An alert of `gateway` kept the same number, and the erasure was `complete`.
In the other direction, a rule on another service recorded an additional series with a masked label.

**Cause.** Matches were collected only from identifiers, or if a LogQL rule read log fields. So the alerts of other services lost no match, and the states of rules lost every match.
The search for senders' names also collected values from the resources of unselected services.

**Fix.** One rule in `redact/matches.go`: an erasure collects each match that it masks in a row, a card also as its digits, and derived data that can be from outside its scope loses exactly those.
A match also counts if it only adds or lacks text around a collected one, such as a period, which another tester showed. Matches have their own limit. Above it the erasure is `incomplete` only if such data has kept a match.

**Cost.** Up to 2 MiB more in the catalog while an erasure runs. It [starts at](many-matches-are-incomplete-before-finalization.md) `finalize-upgrade`.

**Test.** `TestDerivedDataOutsideTheScopeLosesExactlyTheMatchesOfItsRows`, `TestLimitedErasureCollectsNoValueFromTheResourceOfAnotherService`, and on real processes
`TestAlertOfAnotherServiceLosesOnlyTheMatchesOfTheErasedRows`, which failed without the fix.
