# An origin that had never paused became idle after 2 minutes

Status: fixed

Found by an independent model tester. Its first log was 45 s after its instance's first metric. A stall of 170 s gave
`no_anomaly`.

**Cause.** The time before its first record counted as a pause. A continuous origin with few records a second also got
the short bound.

**Fix.** Pauses count from the origin's own first record, and any origin that has sent for 3 minutes without one gets 15
minutes. Shorter ones do not, or the start-up logs of each rollout would block verdicts.

**Cost.** A first burst of logs that lasts 3 minutes and then stops is awaited for 15.

**Test.** `TestAnOriginIsMeasuredFromItsOwnFirstRecord`.
