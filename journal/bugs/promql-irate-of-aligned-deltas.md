# `irate` of two senders with equal schedules was 30,000 instead of 2

Status: fixed

**Found by** an independent model tester.

**Symptom.** Two senders had the same start millisecond, and one exported 2 ms late.

**Cause.** An equal start time always counted as one sender that repeats its start, so the interval was 2 ms.

**Fix.** `repeatsStart` takes deltas that end much closer to each other than to their start for concurrent ones.

**Test.** `TestInstantRateOfSendersWithEqualSchedules`.
