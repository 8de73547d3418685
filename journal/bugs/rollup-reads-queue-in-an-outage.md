# Reads of all services waited for the end of an outage

Status: fixed

**Found by** an independent model tester.

**Symptom.** With the bucket down and two of five nodes paused, 2 requests a second to `/api/v1/services` took up to 44 s. Queries got 503 within 5 s.

**Cause.** Such reads rebuild the gaps of the rollups one at a time. Each repeated the rebuild that had just failed, for 3 s, so their queue grew.

**Fix.** A read gets the error of a rebuild that failed on unreadable rows while it waited, if it needs all of those rows. The same run takes at most 4.8 s.

The queue has no timeout of its own, because a healthy rebuild can take minutes. It counts as a backlog for the [deadline of reads](queued-reads-have-no-deadline.md).

**Test.** `TestWaitingReadsShareTheFailureToReadTheRowsOfAGap`.

**0.5.0.** Other tenants share the failure too: `TestWaitingReadsDoNotRepeatAFailedRebuildInTurn`.
