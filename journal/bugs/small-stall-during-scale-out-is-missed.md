# A small stall during a scale-out counted as a replacement

Status: fixed

Known from the design of successors. If 1 of 10 instances stalled as another started, below 30 requests a second, the verdict was `no_anomaly`.

**Cause.** The only evidence was a fall of the request rate by an eleventh, which is within chance.

**Fix.** If [the callers' calls](scale-down-at-low-rate-is-inconclusive.md) exceed the requests by half of the instance's share since its stop, the
investigation gives no `no_anomaly`.

**Open.** Without traced callers in scope, only the rate is left. A baseline of 20 minutes in place of 5 was simulated at 5 requests a second. Its threshold
finds 81% of the stalls and suspects 1% of the replacements under constant demand, but 70% and 8% if the demand drifts by 3% in 5 minutes. Replacements
are far more frequent than such stalls, and each suspicion costs 15 minutes of `inconclusive`, so it was not adopted.

**Test.** `TestCallsOfCallersTellAnEndFromAStall`. `TestStallOfAThinlyUsedInstanceDuringAScaleOutIsFound` is an expected failure.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
