# The repeat of an erasure from before `finalize-upgrade` is complete with copies left

Status: limit

**Found by** an independent model tester.

**Symptom.** A limited erasure that began before the finalization left its value in `ALERTS` and in recorded series, as in 0.5.0. Its repeat after the finalization was `complete`, and left it too. So was that of one with over 256 values.

**Cause.** The repeat finds masked rows, and the first has no [digest of its rules](repeat-of-incomplete-erasure-is-complete.md).

**Why it stays.** The catalog of 0.5.0 has no field for that digest, and the rules and values of an ended erasure are deleted. So nothing tells a repeat from an erasure of other values. Reporting all of them would make every later erasure of those rows `incomplete`.

**Cost.** None: no fix was made. The upgrade steps say how to erase those copies.

**Test.** `TestRepeatNamesAnIncompleteErasureFromBeforeFinalization`, an expected failure.
