# The impact of a growing failure was that of its first minutes

Status: fixed

**Found by** an independent model tester (`report_understates_growing_failure`).

**Symptom.** After a rolling release, an ongoing symptom "rose from 0.166% to 14.9%", while 40% of the requests failed.

**Cause.** An evidence query reads a fixed number of records from the onset, and the impact did not state those times.

**Fix.** If that is under half of an ongoing impact in spans, a second query measures its last minutes. If the levels differ by over a fifth of the change,
the text has both with their times, and the figure has the worse. The whole window was not used, since the rollups answer no query by route or status code.

**Cost.** One more query of about 12,000 spans for each long impact.

**Not changed.** Impacts in logs and metrics, and those that have ended, are measured from their onset. Above 100,000 records, a count of requests is extrapolated from its
start, and says so.

**Test.** `TestImpactHasTheLatestLevelOfAGrowingFailure`.
