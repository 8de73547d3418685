# The pause between the runs of a job counted as lost requests

- **Found by** an independent model tester.
- **Symptom.** With a job that ran for 400 s every 10 minutes on a new host, every tenant-wide investigation was
  `inconclusive`.
- **Cause.** The rate after a replaced instance's stop included the time before its successor started.
- **Fix.** Both rates are those of the cells throughout which an instance ran.
- **Limit.** A run whose rate is a fifth below that of the previous one still has the gap.
- **Test.** `TestPauseBetweenRunsOfAJobIsNoLossOfRequests`.
