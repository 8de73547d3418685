# One restart, 42 minutes ago, was a cause

Status: fixed

- **Found by** an independent model tester.
- **Cause.** One event is too few for the test of a recovery, so its shift went on.
- **Fix.** A single restart counts only in the current window. False causes fell from 4 of 6 to none.
- **Test.** `TestAnalyzeReportsASingleRestartOnlyInTheCurrentWindow`.
