# Impact counts ignored counter resets and unequal sampling

Status: fixed

**Found by** an independent model tester (`investigation_wrong_impact_counts`).

**Symptom.** With resets of a counter without start times, 36,000 requests were stated as 6,300 or 5,060,700, and a share of 30% as 0.23%. With sampling
probabilities by route or outcome, 35,000 were 140,000, and 60,000 were 19,800.

**Cause.** A stream's increase was derived from its minima and maxima, and one span's weight was applied to all spans.

**Fix.** Evidence must replay as a query, and no combination of the existing aggregates orders points. So queries have the aggregate `increase` and the span
field `sampling_weight`. The figures and counts of a report use the first for counters. Its counts and shares of failures sum the second if a bad span has
an `ot` trace state. Both need cluster version 0.6.0. Until `finalize-upgrade`, resets are miscounted as before, and sampled spans have the basis `spans`.

**Cost.** `increase` holds 16 bytes for each point. Weighted queries read the spans' trace states, and cannot use the rollups.

**Not changed.** The stages that verify symptoms still derive increases from minima and maxima. Mean durations and rates of spans are unweighted.

**Test.** `TestRequestCountsRespectCounterResets`, `TestRequestCountsRespectEachSamplingWeight`, `TestIncreaseSpansResetsAndInterleavedBlocks`.
