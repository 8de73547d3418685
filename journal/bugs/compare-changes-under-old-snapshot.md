# `compare` changed its answer under a snapshot of 0.5.0

Status: fixed

**Found by** an independent model tester.

**Symptom.** With a text above 1,024 bytes, an upgraded node found a difference under a pin where a node of 0.5.0 found none.

**Cause.** `compare` learned to test such values, but shared the kind of read of native queries, which the upgrade does not end.

**Fix.** It has its own kind, and gets 410 under a snapshot that an earlier release has issued.

**Cost.** Such a comparison needs a new snapshot.

**Test.** `TestRelease050RollsToThisOneAndBack`, seen failing.
