# More requests for investigations gave fewer answers

Status: open

**Found by** an independent model tester.

**Symptom.** With a zone cut off and ingest on the remaining processors, three times the load cut the right answers from 2 a second to 0.1.
Attempts lasted up to 71 s.

**Cause.** The limit on analyses started only after one had taken 2 s during a reported backlog, and was deleted whenever none ran. So each
burst started about 170 analyses, which shared the processors and were canceled together at 30 s. That timeout was a 503, which
`Investigate` repeated on another node with a new deadline.

**Fix.** A limit applies at all times, starts at 12, and outlasts its load by 5 minutes. If it is too high for a sudden loss of capacity,
the youngest analyses are refused after 20 s of overload. A timeout is a 429, and counts from the request's arrival at the first node.
`Retry-After` rises with the rate of refusals.

A plain queue of 10 s would refuse the rest of a burst that the cluster finishes in 20 s. So a waiter starts at its timeout if the rate
during its wait suffices. The first attempt let that recur under a lasting overload, and raised the simulated median from under 6 s to 11 s.

Cost: analyses that start together and would all finish between 20 and 30 s are refused, except for two on each node.

That left attempts of 71 to over 100 s, and a limit that still ran away. Goroutine dumps and the errors of a further run showed three causes:

| Cause | Fix |
|---|---|
| Overload meant only that investigations wait for a slot. While they waited for the catalog, the rollups or a starved process instead, that counted as a slow bucket: each raised the limit every 2 s, until over 200 ran on a node, and none had a deadline. | `admission.Pressure` includes the load of writes, the lag of rollups and waits for gaps. Slow analyses raise the limit only if no node is busy. |
| The deadline covered only the analysis. The eight attempts to store its result take up to 72 s, and the pin and its release 15 s. | It covers the queue, the pin and the store, which gets at least 3 s. The release runs in the background. |
| The last analysis of a tenant on a node was exempt. | None is while writes starve the cluster, or the limit refuses others. |

Three runs followed, on a machine whose host took about half of the CPU time. No answer was wrong, so the false cause at the full load remains undiagnosed.

| Right answers a second | Fixed light ingest | Calibrated to the same | Nine times as much |
|---|---|---|---|
| Three zones: 12 users, overload | 18, 17 | 13, 17 | 1.8, 2.0 |
| Two zones: 12 users, overload | 3.7, 1.9 | 4.3, 2.4 | Not run, 0 |
| 60 to 90 s after the return | 12 | **4.0** | Not run |
| Longest attempt with two zones, and afterwards | 40 s, 5 s | 27 s, **over 100 s** | **51 s** |

In the second run, one request took 91 s and one over 100 s after the return, while the others were served. Two further runs with
stack dumps did not repeat that, so the cause is unknown. Requests under snapshots that are older than the rollups' views scan rows, which lowers the later rates.

The other analyses then took 3 s on average, but only a refusal ended the exemption of the oldest. Now any analysis of the node that succeeds after
`targetLatency` ends it too. One that is canceled does not, or two long ones would cancel each other's retries for ever. Cost: a long analysis gets 429 while a backlog makes others slow.
Two runs before that change passed every check, with attempts of at most 40 s, so the script does not show its effect.
In a tester's two runs afterwards, all attempts ended within 40 s, but only 25% and 54% of the capacity was back 90 s after the return.

**Open.** An analysis that delays no other has no deadline, as in 0.5.0. An exemption that lasts only while it completes steps would end the single step that reads a long cold window.

Cost: beside a slow bucket, busy nodes admit no more than their present limit. Ingest keeps its priority, so few investigations finish while it needs all processors,
also for the backlog after an outage.

**Test.** [Turns](../search-turns.md) have replaced that limit. `TestBurstsFarAboveTheCapacityStillFinishSearches`, `TestDeadlineEndsARequestOnlyDuringOverload`, `TestRetryAfterFollowsTheRateOfRefusals`,
`TestDeadlineIncludesTheAttemptsToStoreAResult`, `TestLongRequestFinishesUnlessItDelaysOthersOrTheClusterIsStarved`, `TestLongRequestsThatAreRetriedFinishInTurn`.
`TestKnownBugAnExemptAnalysisHasNoDeadline` is expected to fail.
