# Four chance failures described a cause

Status: fixed

- **Found by** a model-written simulation of rollouts.
- **Symptom.** A release that logged errors for 50 minutes had the kind `service`, "fails requests since" a much later
  time, and could be ruled out.
- **Cause.** Insignificant failures during a clear symptom counted as a part of it, and their traces then replaced its
  comparison.
- **Fix.** They count only if they start with it.
- **Test.** `TestAnalyzeDescribesErrorLogsByNoChanceFailuresOfAnotherTime`.
