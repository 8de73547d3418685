# Halving a block counted toward the limit of the request

**Found by** `TestRandomQueriesUnderAMemoryLimit` with 150 seeds, of which 69, 115 and 140 failed.

**Symptom.** A pinned PromQL query near its memory limit was answered in one layout of parts, and got 422 in another.

**Cause.** A scan that lacks memory for one block looks up its first and last times, to read it in halves. Unlike the steps of the scan, those
lookups counted toward the limit of the request, beside all that the caller retained.

**Fix.** They are a step with a limit of its own.

**Test.** `TestBlockIsHalvedBesideWhatTheCallerRetains`, seen failing without the fix. The three seeds pass.
