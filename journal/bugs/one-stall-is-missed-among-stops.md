# A stall was missed among other stops, or as the demand fell

Status: fixed

**Found by** an independent model tester, the second as a regression of [the calls' evidence](scale-down-at-low-rate-is-inconclusive.md).

**Symptom.** A failing host stalled while 6 of 30 were removed, while 3 of 4 were replaced, or as a surge ended. The verdict was `no_anomaly` without a gap,
although 60 to 350 calls had no request.

**Cause.** The rise of the unanswered calls, and the fall of the rate, were compared with the requests that all stopped instances had before the stop.

**Fix.** The calls are compared with what the least used of them would get at the later demand, from a baseline before the first stop. The rate retires
no instances if it has fallen beyond chance by half of one's share.

**Failed attempts.** The first form took a rollout for a stall if each pod exits without its last 5 s of spans; those are now allowed for. Requiring the
rate to exclude the loss of each single share was simulated with 10 hosts, of which 3 stop, under constant demand, in 400 trials each:

| Retired, without and with one stall | 3 requests a second | 10 | 30 |
|---|---|---|---|
| Before | 98%, 33% | 99%, 36% | 100%, 23% |
| The rate must exclude one share | 1%, 0% | 85%, 0% | 98%, 0% |
| The rate must not show its loss (kept) | 98%, 33% | 99%, 30% | 100%, 0% |

If the demand begins to fall at the stop, the strict rule retires only 32% of the real scale-downs at 10 requests a second. Those are far more frequent than
a stall in the same 150 s, and each would be `inconclusive` for an hour.

**Cost.** A scale-down of several instances needs as many calls for each as one did.

**Open.** Without traced callers, such a stall at a low rate, or in a rollout.

**Test.** `TestCallsShowTheStallOfOneInstance`, `TestUnexportedSpansOfARolloutAreNoStall`, `TestRatesShowOneStallDuringAScaleDown`.
`TestStallOfAThinlyUsedInstanceDuringAScaleDownIsFound` is an expected failure.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
