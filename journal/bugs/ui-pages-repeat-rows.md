# The web UI repeated rows after a cursor had expired

Status: fixed

**Found by** an independent model tester.

**Symptom.** 40 of 600 rows with whole-second times appeared on two pages.

**Cause.** The page restarted at the time of the last row, with all its ties.

**Fix.** The link has the number of ties that were shown, and the page omits them.

**Test.** `TestPagesOfEqualTimesShowEachRecordOnceAfterTheirSnapshotEnds`: 110 distinct rows of 400 before. `TestLogSearch` had asserted the
repeated row.
