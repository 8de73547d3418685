# The rollup journal and manifest were outside the disk limit

Status: fixed

- **Found by:** A model review of the journal.
- **Symptom:** By reading: only the segment files counted, against the invariant that everything has a limit.
- **Cause:** The journal was bounded only by the time between checkpoints.
- **Fix:** The eviction counts the manifest and the journal of the last checkpoint. The journal requests a checkpoint at
  an eighth of the limit, and takes no record beyond a quarter. A restart then catches up from the logs, or has a gap.
- **Cost:** More checkpoints on very small disks.
- **Test:** `TestJournalStaysWithinItsShareOfTheDiskLimit`.
