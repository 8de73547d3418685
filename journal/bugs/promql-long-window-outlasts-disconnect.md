# A PromQL graph outlasted its client, and held all slots

Status: fixed

**Found by** an independent model tester.

**Symptom.** `quantile_over_time(0.99, x[28d])` ran for 500 s despite `timeout=2s`. Eight of them stopped a node's
PromQL for all tenants. Binary operators never yielded their processor.

**Cause.** Cancellation and yielding happened once per series, and one tenant could hold every slot.

**Fix.** `engine_hooks.go` wraps the engine's functions of a range, which yield before each large window. It also
installs a tracer that gives the evaluator a context whose `Err` yields, which covers each step of operators and
aggregations. Streamed functions yield likewise. A tenant holds at most a quarter of the slots, whose number is four
times as high.

Both hooks are process-wide. The engine's `EnableQueryCost` was rejected: it checks at every sample, does not yield, and
misses windows with `@`. One window, or one step of an operator, still cannot be interrupted.

**Test.** `TestLongWindowEndsWithItsContext`, `TestWorkOnOneSeriesYieldsBetweenSteps`,
`TestOneTenantLeavesSlotsToOthers`.

**Second fix.** `quantile_over_time` and `mad_over_time` sort a window of 65,536 floats or more in `window_sort.go`, which yields
(`TestSortOfALongWindowEndsWithItsContext`). What remains uninterruptible is one pass over a window or over the series of a step, which the memory of a read
bounds, and the sort of a window that mixes floats and histograms.
