# One late record made a pinned investigation fail

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** One batch with a current and a 6-day-old record turned a pinned investigation from 200 into 400.
- **Cause:** A piece has one time range, and the replica recorded all of it as changed. The read then derived 6 days
  from rows in one scan.
- **Fix:** A piece of more than an hour is divided before it enters a delta. Scans are also divided; see [the gap that
  was never rebuilt](rollup-gap-never-rebuilt.md).
- **Cost:** One more merge of the pieces of a backfill.
- **Test:** `TestDistantRecordsOfOneEpochInvalidateOnlyTheirOwnTimes`. `TestResultsDoNotDependOnRollups` now has such
  epochs.
