# A replacement counted on a node that had stopped too

Status: fixed

**Found by** a model, from a failed test.

**Symptom.** `TestLastCopiesAreGivenUpOnlyOnRequestAndFoundAgain` failed once on a loaded machine: an empty directory replaced one of two
stopped nodes that had both copies of a part.

**Cause.** One node was sealed as down a moment before the other, which counted as sound until then.

**Fix.** For a replacement, only nodes with a heartbeat in the last 1.5 s are sound.

**Test.** `TestReplacementDoesNotCountOnASilentNode`.
