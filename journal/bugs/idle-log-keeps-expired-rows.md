# An idle log kept expired rows

Status: fixed

**Found by** an independent model tester, for release 0.5.0.

**Symptom.** The files of the write-ahead log had rows long after their retention.

**Cause.** A flushed entry stays in its segment until that is reused, which takes 64 MiB of further writes.

**Fix.** After an expiry, a node whose log has grown by less than a segment in a minute purges it, as for an erasure. A busier log overwrites its files itself.
A disk without free space waits, because a purge gives up the spare segments.

**Cost.** Such a node copies its live entries forward once for each minute with an expiry.

**Test.** `TestLogIsPurgedOnceAfterAnExpiryWhileItIsIdle` has the decision, and `TestPurgeLeavesNoCompactedEntryInAnyFile` the purge. On three real nodes, the logs lost a row 30 s after its retention, and kept it to the end of the run without the fix.
