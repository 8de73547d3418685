# Clocks that were ahead deleted data early, and moved it to the bucket

Status: fixed

Found by a model, in a review of the documents, and by an independent model tester. Most clocks ahead for hours made
retention run 10% fast, although a wrong clock should only delay deletion. Ahead for seconds, they moved all parts to
the bucket for good.

**Cause.** The retention clock gained on wall time at once, to catch up after downtime. Tier ages used wall time alone.

**Fix.** From cluster version 4, the retention clock gains on a difference of over a minute only after 7 days, and tier
ages ignore a jump of over an hour for an hour. That alone still deleted 33 hours early after 21 days, so deletion now never counts
such a gain.

**Cost.** After downtime, deletion stays late by that time, but not beyond one retention period of storage. After over an hour of it, moves by age
resume an hour later.

**Test.** `TestClocksThatAreAheadForWeeksExpireNothingEarly`, `TestClocksThatAreAheadForDaysExpireNothingEarly`, `TestClocksThatJumpAheadMoveNoPartAtOnce`.
