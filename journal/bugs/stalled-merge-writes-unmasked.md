# A stalled merge could write values after an erasure

Status: fixed

**Found by** the developers, as the known issue `stalled_merge_writes_unmasked`.

**Symptom.** A merge that stalled for over 2 minutes could write an unmasked copy after the last check.

**Cause.** The erasure abandoned its reservation, or it had none yet.

**Fix.** Each node tracks the inputs of its merges, moves and scans. The erasure waits until none has a deleted part, and only then for the
reservations.

**Cost.** An erasure waits for as long as a node's merge of a deleted part stalls.

**Test.** `TestStalledMergeOfADeletedPartIsReportedUntilItEnds`. No test stalls a merge under a running erasure.
