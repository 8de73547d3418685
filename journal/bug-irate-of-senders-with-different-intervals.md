# `irate` of delta senders with different intervals was wrong

A lead of an independent model tester. For a true rate of 2, senders with intervals of 10 s and 15 s gave up to 4, and with
10 s and 60 s mostly 1.

**Cause.** Two deltas that start together were taken for one sender that repeats its start time. And the slower sender
counted only while the last two deltas overlapped.

**Fix.** A start at which an earlier delta ends is no repeated one. A sender whose delta overlaps another counts until its
next one is a tenth overdue. Each delta has at most one successor, since senders with nearly equal ends otherwise counted twice.

**Cost.** `irate` of deltas visits its whole window.

**Test.** `TestDeltasAddUp`, `TestInstantRateCountsNoSenderTwice`.
