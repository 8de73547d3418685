# `irate` of delta senders with different intervals was wrong

Status: limit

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

**Third attempt** (`irate_of_coincident_senders`). A randomized comparison with the senders' true rates came first. Of 200 seeds for each of 15 kinds of sender,
8 kinds had errors, up to 136 seeds for exact start times on aligned schedules. A tester independently found the second cause.

| Cause | Fix |
|---|---|
| Deltas with the same start and end millisecond stayed one sum, so their successors did not pair up. | They are separated, unless they repeat their process's start time. |
| A start within 1% of any sender's end was moved there, although its own sender's delta ends exactly at it. | Exact matches come first, each end once. Ties go to the nearest duration and value. |
| A start in whole seconds could miss the previous end by over a quarter of the interval. | It matches an end that is truncated or rounded to it. |
| The first sender of a round overlapped only later deltas, and was omitted once another had moved on. | An overlap with a later delta counts too. |
| The first delta of a restarted process took another sender's last one for its predecessor. | A delta with an exact start is followed inexactly only later, and at its own interval. |
| Senders whose starts follow their own ends by 0.1 to 0.3 s were still moved to the end of any sender (found by a tester). | `irate` moves no start by that rule, and prefers a predecessor of about the same duration. |

`rate` and `increase` are unchanged. Only the last four intervals are matched, which takes 0.5 s for 720 steps of 100 senders.

**Limit** (`irate_of_inexact_starts`). No sender with exact starts is miscounted in 600 seeds. With inexact starts, up to 1% of the seeds have a wrong step.
A point has no identity of its sender, so such a start can be nearer to another sender's end than to its own. Senders that all repeat their start times, or send none,
cannot be told apart either. A result with several senders and an unmatched start has a warning. `TestInstantRateOfAnInexactStartAtAnotherEnd` is expected to fail.

**Tests.** `TestInstantRateOfRandomSenders`, `TestInstantRateCountsSendersThatEndInOneMillisecond`.
