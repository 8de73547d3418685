# Recorded faults with a wrong first cause

Status: limit

- **Found by** an independent model tester.
- **Symptom.** Four Nezha faults, and two recordings of the model-written fleet.
- **Cause.** A starved caller delays all its calls, but each bad request led to the callee with the most. A gateway
  answered 402 for declines that only the callee's metrics count. The best step of a memory leak is in its middle, so
  its baseline was not steady.
- **Fix.** A caller that is slow to reach three quarters of its callees is the cause. Rejections that follow the calls
  belong to a callee whose metrics count rejections from the same time. A leak starts where its baseline begins to rise.
  **Three Nezha faults remain.** In one, the slowest service records no call to the delayed one, so nothing links them,
  and the right service is second. The others have 7 and 10 affected requests, and one CPU point at 78%.
- **Test.** `TestAnalyzeBlamesACallerThatIsSlowToReachAllItsCallees`,
  `TestAnalyzeAssignsRejectionsToTheCalleeWhoseMetricsCountThem`, `TestAnalyzeFindsAMemoryLeakAtAnyAge`.
- **Failed attempts for the unrecorded call.** Ranking simultaneous slowdowns by their factor changed no recording. Halving the score of own time
  beside a simultaneous callee that is slow to reach put the right service first in that one recording (2 of 4 instead of 1), and changed no other Nezha or
  RCABench case. It was not kept: the caller stays a cause, and a starved caller has exactly that pattern, with the opposite answer.
- **With [competing hypotheses](../competing-hypotheses.md).** The caller with the unrecorded call and its callee are now alternatives of each other (`TestAnalyzeStatesThatOwnTimeCanBeAnUnrecordedCall`).
