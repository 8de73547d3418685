# The repeat of an erasure stays complete if the first is canceled after its end

Status: open

**Found by** a review of the [fix for running erasures](running-erasure-ignores-cancel.md). It was shown only in the catalog's state.

**Symptom.** The repeat is `complete`, although alerts and incidents can keep the values that only the first erasure has collected.

**Cause.** The repeat finds masked rows, and does not wait for the first erasure. A cancel updates only running erasures, and a complete one no longer has the hashes of its attributes.

**Attempts.** No fix was tried.

**Cost.** None: no fix was made.

**Test.** `TestCancelUpdatesARepeatThatHasEnded`, an expected failure.
