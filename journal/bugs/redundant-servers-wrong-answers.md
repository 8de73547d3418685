# A pair of Prometheus servers gave dips and unequal counts

Status: fixed

**Found by** an independent model tester (`redundant_servers_wrong_answers`).

**Symptom.** When one server stopped, `rate` fell from 10 to 6 or vanished, and differed between ranges. `compare` counted 720 for 560. `count_distinct` of the replica label was 1.
With skewed clocks, `increase` of a counter without a suffix was 100 times too high.

**Cause.** Gaps were found by the median interval and the ends of the query's range. Each query of a comparison decided by itself whether to merge. Only metadata marked a counter.

**Fix.** Each point is judged by its neighbors, and PromQL loads a margin with them. That left one irregular interval at a failover, beside which `rate(m[30s])` still vanished in
4 of 90 queries; any single sequence of samples has one. Functions of counters therefore read such a window from one server. They also mark their selector as a counter.
`compare` counts each server only if a side names one, and otherwise proposes no such condition. Native queries keep the old rules under epochs before cluster version 6.

**Cost.** Every selector of series with a replica label scans two margins, also for a single server. Digests answer 544 of the 2,000 queries of
`TestShortcutsForReplicasGiveTheResultsOfTheMerge` instead of over 600. With `@`, start times or native histograms, a window at a failover keeps its irregular interval.

**Test.** `TestInstantQueryEqualsTheStepOfAnyRangeQuery`, `TestRateHasNoDipAtAFailover`, `TestRateTakesClockSkewForNoResetWithoutMetadata`,
`TestRedundantServersCountInOneWay`, `TestDistinctReplicasAreCounted`.
