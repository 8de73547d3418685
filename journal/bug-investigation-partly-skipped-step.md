# A step that half of the requests skip was missed

- **Found by** a model, in comparing the manual with that of 0.3.0.
- **Symptom.** Half of 10 requests a second no longer write a log line that each had written, and the verdict is `no_anomaly`.
  The manual of 0.3.0 gave the threshold as "a third".
- **Cause.** The rule needs a fall to a third, and always had.
- **Fix.** A statement that always followed another one, which goes on, counts from a fall by a third. Others, such as that of a cache hit, vary
  that much without a fault, and would bring back the [false causes](bug-investigation-skipped-step-healthy-service.md). One more Nezha fault is right.
- **Test.** `TestAnalyzeFindsAStepThatHalfOfTheRequestsSkip`, `TestAnalyzeFindsAPartlySkippedStepOnlyIfEveryRequestReachedIt`.
- **Older onsets.** After 10 minutes the baseline had too few equal cells for a correlation. There, two statements follow each
  other if their counts vary, and differ by far less than independent ones would. Without spans a statement is now
  counted against the other records, since its own fall lowered the total (`TestAnalyzeFindsAnOldPartlySkippedStep`).
- **Cost.** A new cache that halves such a statement, or a lower log level on half of the hosts, is the same data, and is now a cause at any age. The summary says so.
