# A hanging bucket was reported as "context canceled"

Status: fixed

**Found by** an independent model tester.

**Cause.** An attempt that timed out returned the error of its context, not the cause.

**Fix.** The error, and so the status, names the timeout.

**Test.** `TestStallTimeoutSparesAReadThatProgresses`.
