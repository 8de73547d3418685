# A live host's stalled logs counted as a scale-down

Status: fixed

Found by an independent model tester. Its spans went on, and it got a release, or 8 other hosts had been removed. The
verdict was `no_anomaly`.

**Cause.** The host's old version looked like a stopped host, and only the 8 listed origins were verified.

**Fix.** Coverage reports a silent origin as lagging while its host delivers, so no investigation can retire it. A host
stops only with its last version.

**Cost.** None.

**Test.** `TestCompletenessOfStockSenders`, `TestHasShiftedTraffic`.
