# The limits on regular expressions restarted for each aggregate

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** 256 aggregates with 100 Unicode ranges each kept a core busy long after the client had left. 64,000 small
  expressions took 646 MiB.
- **Cause:** Each list of conditions had a budget of its own, and nothing limited their total number.
- **Fix:** All conditions of a request are checked against one budget before any is compiled. A request may have 4,096
  conditions, 512 of them regular expressions.
- **Test:** `TestFilterLimitsApplyToAllAggregatesTogether`.
