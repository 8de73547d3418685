# Sparse deltas vanished from graphs, or were extrapolated

Status: fixed

**Found by** an independent model tester.

**Symptom.** Deltas of 5 and 7 without start times gave no series in a range query. With start times, their `increase`
was 15.9.

**Cause.** Start times were invented from the neighbours that the query had loaded. Prometheus's `rate` then dropped a
window's first delta and extrapolated the rest.

**Fix.** `rate`, `increase` and `irate` add up a window of deltas themselves (`delta.go`), from its samples alone. A
plain sum would vary with the number of deltas in the window, so it is scaled if they cover it. Start times stay as
sent. Delta histograms have the gauge hint, as in Prometheus, which removes a false warning about resets.

Results over deltas change, and differ from those of Prometheus's experimental start timestamps where that extrapolates.

**Test.** `TestDeltasAddUp`, `TestEachStepOverDeltasEqualsItsInstantQuery`.
