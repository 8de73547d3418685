# Evicted rollups were rebuilt and evicted again

Status: fixed

- **Found by:** An independent model tester, as a lead.
- **Symptom:** With a small disk, rollups were evicted, rebuilt above the limit and evicted again.
- **Cause:** An eviction can take the usage below a quarter of the limit, which was the only condition for rebuilding.
- **Fix:** The floors fall only once the limit has doubled, or a day after the last eviction. A restart allows one more
  attempt.
- **Test:** `TestEvictedCellsAreNotRebuiltUnderTheSameLimit`.
