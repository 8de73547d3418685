# A restart doubled a gauge until its next export

Status: fixed

**Found by** an independent model tester. It was a regression of the fix for `promql_ended_stream_inflates_rate`.

**Symptom.** A process restarted and exported at once, with a new resource attribute. `sum(leader)` was 2 for one interval, which paged and was recorded.

**Cause.** A new stream counted as concurrent until the old one's next sample was due. Rules always read at that edge.

**Fix.** The samples cannot decide, so the smaller error does. Counters and histograms are separate, since a wrong merge turns their difference into an increase. Gauges continue the old stream, as in 0.5.0,
so a gauge that starts beside another is missing from a sum for up to one interval.

**Cost.** A gauge that starts beside another with the same labels is missing from a sum for up to one interval.

**Test.** `TestUndecidedStreamIsSeparateOnlyForACounter`. `TestNewStreamIsDistinctBeforeTheOtherIsDue` now uses counters.
