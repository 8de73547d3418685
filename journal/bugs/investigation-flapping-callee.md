# The caller of a flapping service was blamed

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A callee failed 70% of its calls for 70 s of every 3 minutes. The verdict alternated between it, its healthy callers and `no_anomaly`.
- **Cause.** Each burst was a shift of its own, with earlier ones in its baseline. A sparse series of one host of a caller merged two bursts, its sample
  showed no rise, and harm without a trace was assigned to its own service.
- **Fix.** Failed requests that have as many failed calls, and no trace, make no service a cause. The harm of a host ends with that
  of its service.
- **Test.** `TestAnalyzeBlamesNoCallerOfACalleeThatHasAlwaysFlapped`.
- **Open.** The verdict still alternates (`TestKnownBugFlappingCalleeIsNoCauseBetweenItsBursts`). Joining three similar bursts into one shift named
  the callee throughout, in 6 of 6 live runs. It also kept a finished rollout a cause for minutes, and ranked a new fault behind bursts that had
  ended. A tester counted about as many losses as gains, so it was undone.
