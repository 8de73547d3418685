# One 404 released the objects of an abandoned backup

Suspected by an independent model tester from the code, and reproduced in a test. A cluster on old copies of its directories took one 404 of a backup, of its
copy or of a manifest file for an empty list. It then replaced the later backup, or cached that no object is retained, so that merges deleted the objects that
the backup needs. One 404 of its own new manifest file made a new planner abandon its own cluster's backup.

**Fix.** These files are read like all others: they are missing only if they still are at `retry_timeout`.

**Cost.** A backup takes that long if a listing still has a deleted file that it needs to read.

**Other single lookups.** In `backup`, a false 404 repeats a write or gives a refusal that the next attempt lacks. The objects that `hasForeignObject` looks up
were read back before the backup that lists them was written. `archive` only makes reads that retry.

**Tests.** `TestStaleReadReleasesNoObjectOfAnAbandonedBackup` and `TestStaleReadOfAManifestFileAbandonsNoBackup`.
