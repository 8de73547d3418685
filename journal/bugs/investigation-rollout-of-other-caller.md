# The rollout of one caller is blamed for the lost calls of another

Status: fixed

**Found by** an independent model tester, as a regression of [the fix of dropped calls](investigation-release-drops-calls.md).

**Symptom.** A caller with 15% of the calls rolled out a version and kept its calls. Another caller stopped its own, and the version was the cause.

**Cause.** `losesCallsDuring` accepted any caller.

**Fix.** `findLosingCallers` measures the caller's calls to the service in its rollups. They must have fallen by at least half of the share that the service
has lost. A caller whose spans do not name the service counts only if it is the only one.

**Test.** `TestARolloutIsNotBlamedForTheCallsOfAnotherCaller`, which failed without the fix. `TestAReleaseThatStopsItsCallsIsBlamed` is the opposite.

**Cost.** One read of rollups for a loss of requests whose callers have a rollout.
