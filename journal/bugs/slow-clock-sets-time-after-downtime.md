# One stopped clock became the cluster time after downtime

Status: fixed

Found by an independent model tester. With three of four nodes back after 3 hours, the time was that of the one slow
clock, and current records were rejected.

**Cause.** Of the possible medians, the nearest to the last seal won.

**Fix.** A time that half of all members share wins. Without a running reference, the time of more clocks does.

**Cost.** If all nodes restart with two of five away, two equally wrong clocks now outvote a right one until a fourth
returns.

**Test.** `TestStoppedClockDoesNotSetTheTimeAfterDowntime`.
