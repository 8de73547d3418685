# The caller of a flapping service was blamed

- **Found by** an independent model tester.
- **Symptom.** A callee failed 70% of its calls for 70 s of every 3 minutes. The verdict alternated between it, its healthy callers and `no_anomaly`.
- **Cause.** Each burst was a shift of its own, with earlier ones in its baseline. A sparse series of one host of a caller merged two bursts, its sample
  showed no rise, and harm without a trace was assigned to its own service.
- **Fix.** Three similar bursts after a healthy time are one shift, which is sampled at its first onset. Failed requests that have as many failed calls, and
  no trace, make no service a cause. On live processes, 6 of 6 runs named the callee throughout, where each had alternated.
- **Test.** `TestAnalyzeNamesAFlappingCalleeBetweenItsBursts`, `TestAnalyzeBlamesNoCallerOfACalleeThatHasAlwaysFlapped`.
- **Cost.** After the last burst, the cause stays for one and a half pauses.
  That includes a rollout whose steps each failed requests for 30 s or more.
- **Failed attempt.** At first, chance peaks of a later fault of one host passed for further bursts (`TestAnalyzeTakesNoFaultOfAHostForTheNextBurst`).
