# Turning debug logs off was a cause

Status: fixed

- **Found by** a model, in reviewing the rule for [partly skipped steps](investigation-partly-skipped-step.md).
- **Symptom.** After the log level went from debug to info, on all hosts or on half of them, the service "skips a step that it used to log".
- **Cause.** Rollups count debug and trace records as informational, so the info statements passed for the steps that go on.
- **Fix.** `isLogLevelChange` counts the rows by severity. The symptom is refuted if its template is a debug or trace statement, and the other records of
  that severity have fallen alike. The first rule counted the template among them, and so missed a skipped loop that wrote most of them.
- **Cost.** Two queries for each such symptom. A service's only debug statement can be skipped unnoticed.
- **Test.** `TestAnalyzeDistinguishesALogLevelChangeFromASkippedStep`, `TestAnalyzeFindsASkippedLoopThatWroteMostDebugRecords`.
