# Slow clocks at `admin init` admit records past retention (open)

Status: limit

**Found by** an independent model tester, as the remainder of [wrong clocks at the creation](wrong-clocks-at-creation.md).

**Symptom.** The clocks are 400 days behind at the creation, and are then corrected. For an hour or more, records past retention are acknowledged instead
of rejected. They are stored and readable, and expire later.

**Cause.** Ingest rejects by the earlier of wall time and the retention clock, which steps forward only after an hour.

**Attempt.** Stepping at once while the cluster has no records, and the later time has lasted for most of its life, is a change of one line and makes the
test pass. It was undone for this reason:

**No rule is right in both cases.** Let the clocks read T for 5 s and then T + 400 days, and let a record with the time T arrive. Either the first reading was
wrong, and the record is past retention. Or the second is, and the record is current. The nodes see the same readings, commands and bytes in both. A
rejection is final, so in the second case it loses current data through a wrong clock, which the guarantees exclude; a 503 would stop ingest there.
Accepting it in the first case loses nothing. Only records between the two ranges could be rejected safely. That needs a second interval in the log's
entries and leaves the case above, so it was not done.

**Test.** `TestRetentionClockFollowsAnEarlyCorrectionAtOnce`, expected to fail.
