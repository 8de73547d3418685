# Halving a block counted toward the limit of the request

Status: fixed

**Found by** `TestRandomQueriesUnderAMemoryLimit` with 150 seeds, of which 69, 115 and 140 failed.

**Symptom.** A pinned PromQL query near its memory limit was answered in one layout of parts, and got 422 in another.

**Cause.** A scan that lacks memory for one block looks up its first and last times, to read it in halves. Unlike the steps of the scan, those
lookups counted toward the limit of the request, beside all that the caller retained.

**Fix.** They are a step with a limit of its own.

**Test.** `TestBlockIsHalvedBesideWhatTheCallerRetains`, seen failing without the fix. Of the 150 seeds, 16, 69 and 140 still fail in some runs. In each, a query with `info` gets a 429 at the
test's limit of 128 KiB, which [remains open](rows-of-one-nanosecond-exceed-read-limit.md).

**Other long runs.** 1,500 seeds of `TestResultsAreIndependentOfSchedule`, 300 of `TestIndexedAggregatesEqualScans` and 150 of `TestPassesGiveEachSeriesOnce` passed, and so did 50 further
seeds of the LogQL comparison. Among 150 of
`TestRandomQueriesAgreeWithPrometheus`, one query of seed 46 has equal values, but also the warning of conflicting counter resets, for which this engine reads a fixed
5 minutes of history. That was not changed.
