# The series of rules hid whether a target had ended

Status: fixed

Found by an independent model tester. With a recording rule that keeps `instance`, the traces of a removed target stayed
`silent`. Conversely, an alert that began and ended between two scrapes looked like the end of all of a target's series.

**Cause.** An origin kept only the series of its newest samples, and a rule's can be newer than those of `up`.

**Fix.** It also keeps the newest record of `up`. After a marker, the last marker of any series ends the target. After a
sample, no other markers end it for 15 minutes.

**Cost.** 1 to 6 bytes for each remote write origin with `up` in a log entry, from cluster version 4. The host ends only
when its rules have ended, as in 0.3.0.

**Test.** `TestMarkersOfAllSeriesEndATargetWithoutUp`, `TestJoinIsIndependentOfGrouping`.
