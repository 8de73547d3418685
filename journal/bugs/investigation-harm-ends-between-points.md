# The fault of one process "ended" between its exports

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With a point every 60 s, a process that still failed gave `no_anomaly` whenever its last point was nearly a minute old.
- **Cause.** 30 s with the points of only the other processes passed for a recovery.
- **Fix.** `verifyRecovery` requires one interval of the metric after the last bad point. Misses fell from 22 of 48 to 1.
- **Cost.** A fault that has ended is a cause for up to one interval more. Of 12 rollbacks, 1 to 5 minutes old, 4 were still a cause instead of 3.
- **Test.** `TestAnalyzeEndsTheFailuresOfOneProcessOnlyAfterItsNextPoint`.
