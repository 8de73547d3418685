# Rollup files keep the cells of expired rows

Status: open

**Found by** a review of the documents.

**Symptom.** Log templates stay in rollup files for up to two days after their rows, or a week if their node is lost. No read returns them.

**Cause.** Files are immutable, and retention advances continuously. A file is trimmed after up to a day, its pack in the bucket after another, and a lost node's manifest after a week.

**Attempt.** Trimming after an hour made the test pass. Stepping `needsTrimming` through the expiry of a file with even cells then rewrote a file of 7 days 162 times instead of 24, with 77 times its size instead of 3.8, and one of 30 days with 332 times instead of 15. Packs and lost nodes still kept the cells for a day and a week, so the change was dropped. A fix needs files that end at the boundaries of retention for each tenant and signal, which is another format.

**Cost.** None: no fix was made.

**Test.** `TestFileIsTrimmedOnceItsOldestRowsHaveExpired`, an expected failure.
