# `irate` of delta senders with different intervals was wrong

A lead of an independent model tester. For a true rate of 2, senders with intervals of 10 s and 15 s gave up to 4, and with
10 s and 60 s mostly 1.

**Cause.** Two deltas that start together were taken for one sender that repeats its start time. And the slower sender
counted only while the last two deltas overlapped.

**Fix.** A start at which an earlier delta ends is no repeated one. A sender whose delta overlaps another counts until its
next one is a tenth overdue. Each delta has at most one successor, since senders with nearly equal ends otherwise counted twice.

**Cost.** `irate` of deltas visits its whole window.

**Test.** `TestDeltasAddUp`, `TestInstantRateCountsNoSenderTwice`.

**Second attempt.** A tester found that this doubled the rate of a sender that repeats its start time after a quick restart, and counted one of four jittered
senders twice. A repeated start that continues the schedule is now one sender's, and a predecessor is the nearest unmarked delta within a quarter
(`TestDeltasAddUp`, `TestInstantRateCountsEachJitteredSenderOnce`). The search also ends at deltas that are too old to count.

**Open.** Deltas that end in one millisecond are merged before this rule sees them. With four senders and 2 ms of jitter, 32 of 112 steps are wrong, against 11
before these fixes. `TestInstantRateCountsSendersThatEndInOneMillisecond` is an expected failure.
