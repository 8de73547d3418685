# Open: a recording is complete at once

Status: limit

Known from the design of origins. A new service whose first delivery has over 5 minutes of history is covered at once, so
a concurrent backfill can be called complete while requests are in flight. For 50 s, investigations have a gap that says
so.

**Cause.** The store cannot know of a request that has not arrived. An upload in order and one that lacks a request look
the same, unless the hole is 15 to 120 s in dense records.

**Failed attempt.** With a wait of 50 s for every backfill, 8 of 8 replays of healthy fleets were `inconclusive`, in one
run on a busy machine, and 2 of 25 checks of conventions failed. Every import and demonstration would wait. A backlog
that arrives after the store's own outage does wait.

**Second attempt.** Waiting at holes of any length, instead of 15 to 120 s, lost nothing in the recorded incidents, the replays or the holdout
controls. But it left the expected failure as it was: an origin remembers only its last 16 minutes, and a missing first request leaves no hole at all.
It would also delay every import with a pause, such as one between its baseline and its incident, so it was not kept.

**Why a store cannot know.** Let one client upload requests A and C and finish, and another upload A and C while its B is still on the way.
Until B arrives, every node has received the same bytes at the same times, so any rule gives both the same coverage. Covering the first at once
covers the second. The gap is on both, and a sender that states `X-Watermark` only after its last acknowledgement is covered exactly.

**Fixed in part.** The store does know of a request that it has refused, and a recording ignored that. It now waits for
the retries. Also, a recording that went on live lost its coverage from 50 to 65 s after its first delivery, which made a
healthy service `inconclusive`: it no longer counted as one, and its first delivery was not yet known to be settled.

**Test.** `TestRecordingWaitsForItsRefusedRequests`, `TestHistoryOfANewServiceStaysCoveredOnceItSendsLive`.
`TestConcurrentBackfillIsIncompleteWithoutItsFirstRequests` is an expected failure.
