# An oversized retry got 413 although its rows were stored

Status: fixed

**Found by** a review of the code.

**Symptom.** After a raised retention, a retry above the leader's limit on the decoded size got 413. A sender that divided it doubled the surviving rows.

**Cause.** Its rows were discarded while it was decoded, so they could not be searched for.

**Fix.** They are searched for in chunks. The batch is a duplicate if all are stored, gets 413 if none is, and otherwise 409 with the count.

**Cost.** Such a batch is decoded again in chunks and searched for. A partly stored one gets 409 instead of 413.

**Test.** `TestOversizedBatchIsDividedOnlyIfNoRowIsStored`.
