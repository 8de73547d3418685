# The stall of a session beside its successor counted as its end

Status: fixed

**Found by** an independent model tester.

**Symptom.** Two sessions of one source ran at once. When the earlier one stalled, windows were covered without it.

**Cause.** Any later session ended an earlier one, 20 s after its last watermark.

**Fix.** A session that has delivered progress from over 20 s after the start of another has not ended with that start. If it stops, it is `unaccounted`.

**Cost.** A restart that overlaps by over 20 s without a closure is listed for an hour.

**Test.** `TestSessionThatRunsBesideItsSuccessorDoesNotEndWithIt`, whose first case failed without the fix. The case "a successor overlaps" of `TestLateBatchOfAFormerSessionHidesNoStall` expected the bug, and now overlaps by 15 s.
