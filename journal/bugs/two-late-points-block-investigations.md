# Two late counter points made a gap of days

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** After a batch with two late points that were 5 days apart, investigations got 400 until the gap was
  rebuilt.
- **Cause:** `Streams.Disorder` was one range for all late points, and the read scanned it at once.
- **Fix:** It has one range for each hour. Scans are also divided; see [the gap that was never
  rebuilt](rollup-gap-never-rebuilt.md).
- **Test:** `TestDistantRecordsOfOneEpochInvalidateOnlyTheirOwnTimes`.
