# Exemplars made a native histogram count twice

Status: fixed

**Found by** an independent model tester (`exemplars_halve_max_series`).

**Symptom.** 85 series exceeded `max_series: 100`.

**Cause.** A lone exemplar or a staleness marker is stored as a gauge, which has another hash.

**Fix.** A row without a sample activates no series. Another hash would make every series new during an upgrade.

**Cost.** Such rows are not limited until the tenant has reached its limit, and are rejected from then on.

**Test.** `TestExemplarOrStalenessMarkerOfAHistogramIsNoFurtherSeries`.
