# A large rollup gap was never rebuilt

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** After a late backlog of 6 hours, or the deletion of `rollups/`, each rebuild and each investigation
  failed with "needs more than query_memory_bytes".
- **Cause:** A scan held the partials of its whole range, and a rebuild repeated the same step.
- **Fix:** A scan works in slices of time, and halves one that exceeds an eighth of the request's memory, or its limit.
  A range of over an hour is summed to the step of the read. A read that still exceeds the limit halves its services,
  and a rebuild its step. If a rebuild for a waiting read fails, the read derives the cells itself. A fleet-wide request
  over a long gap is still slow.
- **Cost:** The failed attempts, and the lookback of each slice. Steps no longer share the scan of a long range.
- **Test:** `TestLongGapIsReadAndRebuiltWithinTheMemoryLimit`.
