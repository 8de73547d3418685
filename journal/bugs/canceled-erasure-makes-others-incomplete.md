# A canceled erasure makes later ones of other rules incomplete

Status: open

**Found by** an independent model tester.

**Symptom.** After a canceled `--cards`, a limited erasure of addresses in those rows was `incomplete`, because an alert of another service had an unrelated address.

**Cause.** The catalog [remembers that it had matches](repeated-erasure-forgets-canceled-matches.md), but not its rules, which can contain the values.

**Attempts.** None in code. Comparing hashes of rules would miss a repeat with another pattern for the same values, which would be `complete` and keep them. A wrong `incomplete` is the lesser fault.

**Cost.** None: no fix was made.

**Test.** `TestCanceledErasureLeavesNoDoubtAfterACompleteOne`, an expected failure.
