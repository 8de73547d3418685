# A report said that a late host had stopped sending

Status: fixed

For its first 5 to 20 s, a host that sends a minute late delivers the same as the backlog of one that stopped a minute ago, so it is `unaccounted`.
The report turned that doubt into "stopped sending". The browser test opens its investigation in the second in which the first host becomes `lagging`,
and so met the others before theirs. The first guess, a sender that load had paused, was wrong.

Calling every origin with a recent delivery `lagging` would make each uploaded recording with an ended pod `inconclusive`. The report now states both
possibilities, and the time of the last record. The test has its original assertion again.
