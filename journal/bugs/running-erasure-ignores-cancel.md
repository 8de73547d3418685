# The repeat of an erasure ignored a cancel that followed its start

Status: fixed

**Found by** an independent model tester.

**Symptom.** An erasure waited for snapshots. It was repeated and then canceled. The repeat was `complete`, and the value stayed in `ALERTS` and in an incident.

**Cause.** An erasure looked for [canceled ones](repeated-erasure-forgets-canceled-matches.md) only at its start.

**Fix.** A cancel updates the running erasures of its rows. A repeat [does not end](repeat-ends-before-cancel.md) before the first has masked its copies.

**Cost.** A limited erasure that has scanned its rows before the cancel of one with matches is `incomplete`, whatever its rules are, and even if derived data keeps no match.

**Test.** `TestCancelUpdatesTheRunningErasuresOfItsRows`, which failed without the fix.
