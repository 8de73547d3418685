# A bucket outage of 2 s failed a cold read that was under way

Status: fixed

**Found by** an independent model tester, in the fix that [ends cold reads after 3 s](cold-reads-hang-in-an-outage.md).

**Cause.** The 3 s counted from the start of the task. An older task gave up as soon as its nodes reported the outage, which they all do after 1.5 s.

**Fix.** A task is retried for 1.5 s after the first such report, whatever its age.

**Test.** `TestRunningColdReadOutlastsAShortOutage`.
