# A canceled erasure makes later ones of other rules incomplete

Status: open

**Found by** an independent model tester.

**Symptom.** After a canceled `--cards`, a limited erasure of addresses in those rows was `incomplete`, because an alert of another service had an unrelated address.

**Cause.** The catalog [remembers that it had matches](repeated-erasure-forgets-canceled-matches.md), but not its rules, which can contain the values.

**Why no exact answer is possible.** Take two clusters with an alert about the address A. In one the canceled erasure has masked A in a log line, and in the other B. Once its key is deleted, both have the same bytes.
A later erasure of A in that service must mask the alert in the first, and keep it in the second. Only `incomplete` is right in both. Keeping the key would decide it, but would keep the values past their retention, against the promise that the nodes delete it.

**Rejected.** The [digest of the rules](repeat-of-incomplete-erasure-is-complete.md) would clear the tester's case, but a repeat with another pattern for the same values would then be `complete`, and keep them.
A cancel that first searches derived data with the values would need a further phase, and the key, whose loss is a reason to cancel.

**Cost.** None: no fix was made.

**Test.** `TestCanceledErasureLeavesNoDoubtAfterACompleteOne`, an expected failure.
