# Exemplars made a native histogram count twice

Status: fixed

**Found by** an independent model tester (`exemplars_halve_max_series`).

**Symptom.** 85 series exceeded `max_series: 100`.

**Cause.** A lone exemplar or a staleness marker is stored as a gauge, which had another hash.

**Fix.** A row without a sample activates no series. That alone still rejected the exemplars of active histograms at the limit, so a remote write series is now identified by
its name and labels. Nodes of 0.5.0 have other hashes, and one set with both would count each series twice. The two releases therefore exchange none.

**Cost.** The first upgraded node starts with no active series, as after a restart of all nodes. During the roll, each release admits up to the limit.

**Test.** `TestExemplarOrStalenessMarkerOfAHistogramIsNoFurtherSeries`.
