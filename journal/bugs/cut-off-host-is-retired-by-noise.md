# A cut-off host was retired by chance

Status: fixed

Found by an independent model tester. One of 15 hosts delivered nothing for 200 s, and was retired without a gap for 8
of 20 seeds, or when the demand rose by 10%.

**Cause.** Any fall below a third of its share counted as evidence, whatever the noise.

**Fix.** The share must exceed the change by three standard deviations. Below a fifth of the rate, a rise counts as a
change too. Otherwise the host counts for an hour, and then has a gap.

**Cost.** A scale-down that the rate cannot show is `inconclusive` for an hour: for 1 of 15 hosts at 3 requests a second
in all, 42 of 42 checks from 40 s after the stop, against 28. At 90 a second, and for 1 of 3 or 5, it is unchanged at
100 s.

**Test.** `TestHasShiftedTraffic`.
