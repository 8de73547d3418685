# CPU contention is reported as a service's fault (open)

Status: fixed

Found by replays of the [live fleet](../../docs/live-fleet.md)'s healthy scenario, which was recorded on an overloaded machine.
They named a cause in 4 of 120 checks on bcba921 and in 12 on a65109a, which looked like a regression. The target is 2%.

The slowdowns are real: `cart` goes from 3.5 to 8.8 ms for minutes. A rise to 1.35 times plus 3 ms is harm if its z-score
is 20, as in 0.3.0. A replay shifts all timestamps, and the shift decides which checks pass that threshold. In two pairs of
replays with equal shifts, bcba921 and ca4c66c named the same cause, with the same levels, in the same 6 checks of each pair.
At six shifts, 10 s apart, of the check at 17:30, both named `catalog` at the same one. The two causes that a65109a named
at 6:30 and 7:30 repeated on neither commit, so they are unexplained.

Failed attempt: the z-score counted only from 10 ms of added latency. The public recordings and the fleet's faults kept their
scores, but a replay still had 4 causes, and a real slowdown from 3 to 9 ms would be missed. It was not kept. No attribute
names the shared machine, so the spans [cannot distinguish](investigation-indistinguishable-causes.md) contention from a fault.

`TestKnownBugContentionOfAFewMillisecondsIsACause` shows it.

Second attempt: no cause if all causes are simultaneous slowdowns below 1.35 times plus 25 ms, without a mechanism. That made the test's
answer `inconclusive`, and the public recordings kept 87 of 107 and their 3 controls with a cause. It was not kept: it covers only two or more
causes, so one slowed series would still be named, and it gives up a slow configuration that is pushed to two services. A later live run of the
healthy scenario had no cause in 120 checks without it.

**0.5.0.** With [the scan](../investigation-scan.md) and [competing hypotheses](../competing-hypotheses.md), its test is no longer an expected failure.
