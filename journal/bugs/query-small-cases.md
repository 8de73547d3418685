# `not in` on arrays, and enum numbers in filters

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** `attr.tags not in ["a","b"]` matched the array `["a","b"]`. `severity = 17`, `SEVERITY_NUMBER_ERROR` and
  `temporality = 2` got 400.
- **Cause:** `not in` became one `!=` for each value, which different elements satisfied. Only `kind` and `status` knew
  numbers.
- **Fix:** It is one condition, from cluster version 4, because a node of 0.3.0 refuses that form. The coordinator
  translates the numbers and constants.
- **Test:** `TestFilters`, `TestOldClusterVersionGetsOnlyShapesOfItsRelease`. `TestResultsAreIndependentOfSchedule` now
  has arrays and `not in`.
