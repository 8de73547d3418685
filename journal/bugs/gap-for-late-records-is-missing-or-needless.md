# The gap for late records was missing in two cases, and needless in one

Status: fixed

Found by an independent model tester. No gap followed the late first log of an instance that had long sent spans, and the gap
ended when the instance was replaced. After an outage of the store, every tenant had it.

**Cause.** The first 50 s that do not count were those of the origin, retirement cleared the mark, and the age of a record
included the store's own faults.

**Fix.** They are those of the instance, and the mark outlasts it. During an outage or refusals, a leader measures the age from
their start, which is where coverage waits.

**Test.** `TestLateRecordsOfAFirstLogOrAReplacedInstanceAreReported`, `TestFaultStartTime`,
`TestDelayDuringAFaultOfTheStoreIsNotLate`.
