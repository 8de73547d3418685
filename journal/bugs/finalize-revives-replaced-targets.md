# `finalize-upgrade` revived targets that had been replaced

Status: fixed

**Found by** an independent model tester, as a regression of [an earlier fix](resends-stalled-origins.md).

**Symptom.** A target of remote write was replaced without a staleness marker on 0.3.0. After `finalize-upgrade` it was `silent` again, and its service
`inconclusive`.

**Cause.** Origins record their protocol only from cluster version 4. The old target so passed for OTLP, and its successor turned into remote write.

**Fix.** The catalog already has the lease time of the finalization, and the coordinator sends it with the epoch's clock. If an origin ended and its
successor began before it, their protocols are not compared. No stored format changes.

**Cost.** A target without a marker that ends before the finalization, and whose replacement begins after it, stays `silent`: a host whose OTLP metrics
stall just before a new scrape has the same origins.

**Test.** `TestFinalizationOfTheUpgradeKeepsEarlierSuccessors`.
