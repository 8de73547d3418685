# The phases of scrapes invent or hide an exhausted resource

Status: fixed

**Found by** an independent model tester.

**Symptom.** With pods that are scraped at different seconds, a constant service with different limits "exhausts a resource", which was a regression of
[the pairing of limits](investigation-wrong-resource-limit.md). One full pod among four gave `no_anomaly` in half of the cases, as in 0.5.0.

**Cause.** A cell of 10 s has the points of only some pods, so its greatest limit and its greatest use alternated. The test of the busiest instance is free
of that, but its confirmation averaged all pods that one cAdvisor reports.

**Fix.** The limit of each host counts between its points, and so does a use that is scaled to another limit. A pool has the greatest limit of the last
minute. A rise of the maxima of cells counts only if that of the last minute rises too. The confirmation compares each series.

**Test.** `TestScrapePhasesDoNotChangeTheShareOfALimit`, which failed without the fix.

**Cost.** A lowered limit of a pool counts a minute later. The evidence of the busiest instance has a row for each series instead of each process.
