# A leader with a fast clock accepted records over an hour ahead

Status: fixed

Found by a model developer who read the code. A leader whose clock was 3 hours fast accepted records, and watermarks, up
to 4 hours ahead of the cluster time.

**Cause.** The limit came from the later of the local and the cluster's clock. That is right just after all clocks have
stepped forward, when the cluster time is the one that is wrong.

**Fix.** The local clock stops counting once the readings of the cluster time have been behind it for 10 s, or since the
first one.

**Test.** `TestFastLeaderRejectsARecordThatIsOverAnHourAhead`, `TestSteppedClockCountsUntilALaterReadingContradictsIt`.
