# A read got no answer while both copies were cut off

Status: fixed

- **Found by:** The fault suite.
- **Symptom:** With two of five nodes cut off, a read gave no response within its client's 10 s. The test of spread
  senders had been changed to accept that.
- **Cause:** The task was retried for 10 s, so the 503 always came just after the timeout.
- **Fix:** It is retried for 5 s; see [reads in an outage](cold-reads-hang-in-an-outage.md).
- **Test:** `TestUnreachableRowsFailBeforeTheTimeoutOfAClient`. `TestSnapshotsHoldAPrefixOfASpreadSender` now fails on a
  timeout, and keeps reading after a 503.
