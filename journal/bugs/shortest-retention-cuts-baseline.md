# Expired spans discard a baseline of metrics

Status: open

**Found by** an independent model tester, in the documents.

**Symptom.** A fault that only metrics show, and that is older than the retention of spans, is `inconclusive` although the given baseline still has those metrics.
The report names the expiry.

**Cause.** All signals share one timeline. A signal expires one part at a time, so its remains in the baseline would look like a change of traffic.

**Fix.** Not attempted. A second search needs the expired signal hidden from each read of rollups and rows, from the keys of their caches, and from the symptom index.

**Test.** `TestKnownBugExpiredSpansDiscardABaselineOfMetrics`, an expected failure.
