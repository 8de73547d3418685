# A mistyped data directory discarded intact parts

Status: fixed

Found by an independent model tester. A rolling restart gave both warm nodes a wrong `--data-dir`. The catalog forgot
every copy, and the right directories then went to `retired/`.

**Cause.** A registration checked no last copy, an empty node was ready at once, and nothing reused retired files.

**Fix.** The registration is refused while the predecessor has a last copy, and `/ready` says so. A new member is ready
only after the repair. A retired directory exits unchanged or, once its name is free, joins and gives back its part
files.

**Cost.** After an accepted replacement, going back to the right directory needs `declare-lost` for the wrong one.

**Test.** `TestLastCopiesAreGivenUpOnlyOnRequestAndFoundAgain`.
