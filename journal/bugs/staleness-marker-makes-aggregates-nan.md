# A staleness marker made native aggregates NaN

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** After one failed scrape, `avg(value)` and `sum(value)` were NaN. An OTLP marker with the value 0 counted
  as 0. `count` also counted the rows that only carry an exemplar of remote write.
- **Cause:** The fields of a point ignored its flags, and an aggregate took every row for a point.
- **Fix:** `value`, `count`, `sum`, `min` and `max` of a marker are null, in filters, groups and records too. Aggregates
  omit rows without a value, a count or the flag. Both apply from cluster version 4, so that a result does not depend on
  the release of the node that reads a part.
- **Cost:** Counts of metric points no longer come from rollups, which cannot tell those rows apart. Blocks with markers
  take the slower path for numbers.
- **Test:** `TestMarkersAndExemplarsAreNoSamples`. `TestResultsAreIndependentOfSchedule` now has such rows.
