# The repeat of an erasure was complete before the first had masked its copies

Status: fixed

**Found by** a review of the [fix for running erasures](running-erasure-ignores-cancel.md).

**Symptom.** The repeat was `complete`, while alerts and incidents had the values that only the first erasure had collected. If the first was then canceled, they kept them.

**Cause.** The repeat finds masked rows, so it collects nothing, and it did not wait for the first erasure.

**Fix.** In `deleting_copies`, an erasure waits for each one that began before its own scan ended, and has collected one of its values, until that has masked derived data. It then deletes the parts that this has replaced too.
Both keys exist meanwhile, so it applies its rules to the matches of the other. Values with a key or a context are compared by their attribute. A cancel during the wait makes it `incomplete`, as before.
The awaited erasure is always in an earlier phase, so the waits form no cycle.

**Cost.** A repeat lasts as long as the first is stuck, and its status names that one. So does a limited erasure beside one of over 16,384 matches, and one with an attribute or a context beside another of that kind. `--revoke-snapshots` also revokes the snapshots for which a running erasure of the same rows waits at that time.
An erasure can repeat `deleting_copies` when one of other values in its rows reaches that state.

**Test.** `TestRepeatEndsOnlyAfterTheFirstErasureHasMaskedItsCopies`, on real processes, which failed without the fix, `TestRepeatAwaitsTheErasureThatHasCollectedItsValues` and `TestErasureAwaitsAnotherOnlyForItsOwnValues`.
