# The command line's window moved under a snapshot

Status: fixed

**Found by** an independent model tester.

**Symptom.** `query logs --snapshot ID -a count` gave 900, and 11 s later 889.

**Cause.** Relative and default times counted from the client's clock.

**Fix.** With `--snapshot`, they count from its seal.

**Test.** `TestTimesUnderASnapshotCountFromItsSeal`.
