# A chance pause ends sparse failures

Status: fixed

**Found by** an independent model reviewer, in a unit test. It was not run on real processes.

**Symptom.** Of 1.5 requests a second, 8% fail for the last 10 minutes, and none before. The verdict is `no_anomaly`, with failures "until" 40 s before the end.
Other draws with 8% and 9% give a cause.

**Cause.** A pause was a recovery from a z-score of 3, which means 1 in 1,000 for a given time. But the pause starts at the last failure, and such a run reaches that score in 1 of 100 windows.

**Fix.** A recovery of counted failures or errors needs a z-score of 3.7, which is 1 in 1,000 for such a run. Of 3,000 simulated faults that continue, 2 count as ended, against 35 before. No score removes the rest, because a long pause is the same data as an end.

**Failed attempt.** That score for all series changed the levels of gauges, whose counts are estimates, and lost one public recording.

**Cost.** Sparse failures that have ended count as going on for half as long again. With one every 7 to 22 s, 42% are known to have ended after a minute and 88% after two, against 79% and 99%.

**Test.** `TestChanceRarelyEndsSparseFailures` and `TestAChancePauseDoesNotEndSparseFailures`, both seen failing.
