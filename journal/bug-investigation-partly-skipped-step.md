# A step that half of the requests skip is missed (open)

- **Found by** a model, in comparing the manual with that of 0.3.0.
- **Symptom.** Half of 10 requests a second no longer write a log line that each had written, and the verdict is `no_anomaly`.
  The manual of 0.3.0 gave the threshold as "a third".
- **Cause.** The rule needs a fall to a third, and always has. The manual now says so.
- **Fix.** None was tried. A lower threshold must not bring back the [false causes](bug-investigation-skipped-step-healthy-service.md).
- **Test.** `TestAnalyzeFindsAStepThatHalfOfTheRequestsSkip`, an expected failure.
