# A count failed once it could use rollups

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** A pinned count by minute over 280 pods got 200 before the flush, and then always 400.
- **Cause:** Decoding takes memory for every instance in every step, and the query used the rows only after
  `ErrNotIndexed`.
- **Fix:** After any error of the rollups, the rows answer. The rows made from the counts are now reserved too.
- **Test:** `TestCountUsesRowsIfRollupsExceedTheMemoryLimit`.
