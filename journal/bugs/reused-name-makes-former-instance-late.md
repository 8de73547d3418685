# The second end of a name made its former instance late

Status: fixed

**Found by** an independent model tester.

**Symptom.** After the second `ended` fact of a name, the time since the first was `unaccounted`.

**Cause.** The facts of a name join to the latest one.

**Fix.** The join also has the first time. If a name has ended twice, an instance that a later one has replaced ends at the first end, or else at that one's first record. Rejected: storing each end, which repeated facts would multiply.

**Cost.** None. Between the first and the last end, a process that stalls just before another of its name starts counts as replaced.

**Test.** `TestEachInstanceOfAReusedNameHasItsOwnEnd`, whose first case failed without the fix.
