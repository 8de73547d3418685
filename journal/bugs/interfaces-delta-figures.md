# A summary gave the share of failures of the first hosts only

Status: fixed

**Found by** an independent model tester.

**Symptom.** With delta counters on 20 hosts, or cumulative ones on 400, a summary said "The share of failures is 0%" while a quarter of the
requests failed. The rate per series of deltas was 25 times too low.

**Cause.** The evidence was grouped by start time, so each delta was a row. Its limit of 1,000 rows then kept the hosts that sort first,
whose share counted as an estimate.

**Fix.** The evidence is grouped by `reset_time`, which is equal for all deltas of a stream. A truncated result gives a figure only if that
agrees with the rollups of all hosts. Until `finalize-upgrade`, the first rule does not apply.
Where the limit can be reached, a further query lists the series of the cause's hosts or version.

**Test.** `TestLevelsOfCountersFollowFromTheirRows` and `TestEvidenceOfManySeriesHasTheBadHostAndNoFigureOfTheOthers`.
