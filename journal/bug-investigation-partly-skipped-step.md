# A step that half of the requests skip was missed

- **Found by** a model, in comparing the manual with that of 0.3.0.
- **Symptom.** Half of 10 requests a second no longer write a log line that each had written, and the verdict is `no_anomaly`.
  The manual of 0.3.0 gave the threshold as "a third".
- **Cause.** The rule needs a fall to a third, and always had.
- **Fix.** A statement that always followed another one, which goes on, counts from a fall by a third. Others, such as that of a cache hit, vary
  that much without a fault, and would bring back the [false causes](bug-investigation-skipped-step-healthy-service.md). One more Nezha fault is right.
- **Test.** `TestAnalyzeFindsAStepThatHalfOfTheRequestsSkip`, `TestAnalyzeFindsAPartlySkippedStepOnlyIfEveryRequestReachedIt`.
- **Open.** After 10 minutes the baseline has too few equal cells to show that one statement follows another
  (`TestKnownBugOldPartlySkippedStepIsMissed`). Accepting two statements whose counts are nearly equal in cells of any length found 14 of 16
  such faults. It also made a new cache a cause in 24 of 24 runs instead of 8, and a lower log level on half of the hosts in 16 of 16 instead of 7.
  Those are the same data as the fault, so the rule was undone.
