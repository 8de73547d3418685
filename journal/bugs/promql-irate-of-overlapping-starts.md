# `irate` of deltas counted one sender several times

Status: fixed

**Found by** an independent model tester.

**Symptom.** A true 1/s gave 1.97 if each start preceded the previous end by 150 ms, and 3.08 for senders with intervals of 10 s and 60 s.

**Cause.** Every delta that ended during the last one counted as another sender.

**Fix.** A delta succeeds the one whose end is nearest to its start, within a quarter of its duration. Only deltas without a successor count.

Deltas that end in one millisecond are one sample, which now has the earliest start. If their intervals differ, `irate` uses them separately.

**Test.** `TestDeltasAddUp`.
