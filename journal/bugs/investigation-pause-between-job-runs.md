# The pause between the runs of a job counted as lost requests

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With a job that ran for 400 s every 10 minutes on a new host, every tenant-wide investigation was
  `inconclusive`.
- **Cause.** The rate after a replaced instance's stop included the time before its successor started.
- **Fix.** Both rates are those of the cells throughout which an instance ran.
  A slower run still had the gap, so after two pauses without any instance, the rates of runs are not compared.
- **Limit.** After only one pause, a slower run is the same data as a stalled instance beside a new one, and has the gap.
- **Test.** `TestPauseBetweenRunsOfAJobIsNoLossOfRequests`, `TestSlowerRunOfAJobIsNoLossOfRequests`.
