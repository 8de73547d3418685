# More requests for investigations gave fewer answers

Status: open

**Found by** an independent model tester.

**Symptom.** With a zone cut off and ingest on the remaining processors, three times the load cut the right answers from 2 a second to 0.1.
Attempts lasted up to 71 s.

**Cause.** The limit on analyses started only after one had taken 2 s during a reported backlog, and was deleted whenever none ran. So each
burst started about 170 analyses, which shared the processors and were canceled together at 30 s. That timeout was a 503, which
`Investigate` repeated on another node with a new deadline.

**Fix.** In part. A limit applies at all times, starts at 12, and outlasts its load by 5 minutes. If it is too high for a sudden loss of capacity,
the youngest analyses are refused after 20 s of overload. A timeout is a 429, and counts from the request's arrival at the first node.
`Retry-After` rises with the rate of refusals.

A plain queue of 10 s would refuse the rest of a burst that the cluster finishes in 20 s. So a waiter starts at its timeout if the rate
during its wait suffices. The first attempt let that recur under a lasting overload, and raised the simulated median from under 6 s to 11 s.

Cost: analyses that start together and would all finish between 20 and 30 s are refused, except for two on each node.

Two runs followed, on processors that others shared:

| Right answers a second | Ingest on 1.08 cores | Ingest on 1.48 cores |
|---|---|---|
| Three zones: 12 users, overload | 22, 30 | 19, 20 |
| Two zones: 12 users, overload | 0.5, 0.5 | under 0.05, under 0.05 |
| 60 to 90 s after the return, 12 users | 9.3 | 4.9 |
| Longest attempt | 40 s | 71 s |

So overload no longer lowered the rate, but two faults remain. The capacity returns slowly, with over 130 row scans in that phase, and in
the second run with 106 incomplete rollup partitions. And attempts can miss the deadline. The likely cause, which was not traced, is that it
fires only while investigations queue for processors, not for rollups or memory.

**Test.** `TestBurstsFarAboveTheCapacityStillFinishAnalyses`, `TestDeadlineCountsEarlierAttempts`, `TestRetryAfterFollowsTheRateOfRefusals`.
`TestKnownBugWaitsForRollupsHaveNoDeadline` is expected to fail.
