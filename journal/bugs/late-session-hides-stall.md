# A former session's late batch hid the stall of the current one

Status: fixed

**Found by** an independent model tester (`superseded_session_hides_stall`).

**Symptom.** The only batch of a former session arrived after the first of the current session. When that one then stalled, its windows were `complete` and later gained records.

**Cause.** Sessions are ordered by their first delivery, so the former one superseded the current one.

**Fix.** A session that has outlasted all later ones, in its deliveries and in its watermark, is open. Ordering by record times was rejected, because a successor can resend older records.

**Cost.** Windows wait for a session that is open again. The declarations that nodes exchange have one more flag.

**Test.** `TestLateBatchOfAFormerSessionHidesNoStall`.
