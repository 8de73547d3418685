# A step that half of the requests skip was missed

Status: fixed

- **Found by** a model, in comparing the manual with that of 0.3.0.
- **Symptom.** Half of 10 requests a second no longer write a log line that each had written, and the verdict is `no_anomaly`.
  The manual of 0.3.0 gave the threshold as "a third".
- **Cause.** The rule needs a fall to a third, and always had.
- **Fix.** A statement that always followed another one, which goes on, counts from a fall by a third. Others, such as that of a cache hit, vary
  that much without a fault, and would bring back the [false causes](investigation-skipped-step-healthy-service.md). One more Nezha fault is right.
- **Test.** `TestAnalyzeFindsAStepThatHalfOfTheRequestsSkip`, `TestAnalyzeFindsAPartlySkippedStepOnlyIfEveryRequestReachedIt`.
- **Without spans** a statement is counted against the other records, since its own fall lowered the total.
- **Cost.** For 10 minutes, a new cache that halves such a statement, or a lower level of one logger on half of the hosts, is the same data, and is a
  cause. The summary says so.
- **Older onsets are open** (`TestKnownBugOldPartlySkippedStepIsMissed`). After 10 minutes the baseline has too few equal cells for a correlation.
  A rule for cells of any length found 23 of 26 such faults, but made a new cache a cause in 24 of 24 runs instead of 8, and a lower log level in
  16 of 16 instead of 7, at any age. Those are ordinary and last for days, while such a fault harms no request, so it was undone
  (`TestAnalyzeReportsNoCauseLongAfterACacheHalvedAStatement`).
