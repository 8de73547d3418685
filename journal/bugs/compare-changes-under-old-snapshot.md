# `compare` changed its answer under a snapshot of 0.5.0

Status: fixed

**Found by** an independent model tester.

**Symptom.** With a text above 1,024 bytes, an upgraded node found a difference under a pin where a node of 0.5.0 found none.

**Cause.** `compare` learned to test such values, but shared the kind of read of native queries, which the upgrade does not end.

**Fix.** Under a snapshot that an earlier release has issued, it tests only the values that 0.5.0 does (`listLiterals050`). A first fix answered 410 there, which made P3 narrower.

**Cost.** Such a comparison still [skips those values](compare-skips-some-values.md).

**Test.** `TestRelease050RollsToThisOneAndBack`, with long texts, arrays and a pair of servers, seen failing without `listLiterals050`.
