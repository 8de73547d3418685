# A clock that had been ahead hid a later stall

Status: fixed

Found by an independent model tester. The nodes were 30 minutes ahead for 8 s. Minutes later, a sender stalled, and the
verdict was `no_anomaly`.

**Cause.** Record times and watermarks only increase, so the origin covered the future.

**Fix.** Progress that lies over 20 s after its last delivery, by the lease clock, is distrusted. The origin then covers
2 minutes less than that delivery, with the longest bounds.

**Cost.** Until the time has passed, such an origin is complete after 2 minutes. So is a watermark that is over 20 s in
the future.

**Test.** `TestClockThatWasAheadHidesNoLaterStall`.
