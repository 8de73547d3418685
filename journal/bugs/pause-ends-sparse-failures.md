# A chance pause ends sparse failures

Status: open

**Found by** an independent model reviewer, in a unit test. It was not run on real processes.

**Symptom.** Of 1.5 requests a second, 8% fail for the last 10 minutes, and none before. The verdict is `no_anomaly`, with failures "until" 40 s before the end.
Other draws with 8% and 9% give a cause.

**Cause.** Probably the rule that a symptom has ended after 30 s at its usual level. At one failure in 8 s, chance leaves such a pause in about 1 of 100 windows.

**Attempts.** None yet.

**Cost.** None: nothing was changed.

**Test.** `TestKnownBugAChancePauseEndsSparseFailures`, an expected failure.
