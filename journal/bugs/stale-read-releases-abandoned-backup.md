# One stale answer of the bucket lost a backup or its objects

Status: limit

**Found by** independent model testers, one from the code and one with a proxy that gives exactly one stale answer.

| Stale answer | Effect | Fix |
|---|---|---|
| 404 of a backup, its copy or a manifest file | A cluster on old copies of its directories took it for an empty list. It replaced the later backup, or cached that no object is retained. A new planner abandoned its own cluster's backup. | These files are missing only if they still are at `retry_timeout`. |
| 404 of the only object that the later backup adds | That backup was deleted without a copy. | An object is absent after two 404s. |
| A listing without the marker of a restore | The old cluster deleted objects that the restored one had adopted. | Garbage is released only by two successful backups in a row. |
| A listing without the copy under `abandoned-backups/` | Its objects were deleted. | The copies of the last two listings count. |
| A listing without the later backup, whose index old copies had passed | They wrote their own, and deleted the later one unread. | A node examines each backup that it has not written, and deletes those that hide a better one. |
| A listing without the newest backup | `admin restore` adopted an older one, and refused a repeat. | It takes the union of two listings. |
| Listings that lag by 90 s, with a `retry_timeout` to match | A restore beside the running cluster took an old backup, whose merged objects were deleted before the marker was listed. | Merged objects stay for four times `retry_timeout`, which is the usual 2 minutes by default. |

In `backup`, any other false 404 repeats a write or gives a refusal that the next attempt lacks. `archive` only makes reads that retry.

**Failed attempt.** Deleting the later backups without examining them, once one was abandoned, deleted the very one that the listing had omitted.

**Cost.** Objects are deleted 30 s later. A backup takes `retry_timeout` if a listing still has a deleted file that it needs to read.

**Stale answers at any time.** The rules above each assume a bound on staleness. Two more need less:

- The catalog remembers each copy and marker that a listing has ever shown. While one is missing, no object is deleted, for a day or the shorter `tiers.retention_grace`.
  An erasure shortens that to four retry timeouts, since it has the operator delete those keys. The cost is a day's garbage after each such deletion.
- A backup that is listed but cannot be read fails the next backup. It was taken for one that needs no object, and deleted.

**Limit.** A key that every request has lacked looks exactly like one that was never written, and one that all have lacked for a day like a deleted one. A cluster that ever
deletes an object must act on one of those. Likewise, a later backup whose index the old copies have passed is taken for their own if each object that only it has is
missing twice, and a manifest file that is missing for `retry_timeout` retains none of its objects.

**Tests.** `TestCopyThatTheBucketHidesForHoursStillRetainsItsObjects`, `TestListedBackupThatReadsLackIsNotDeleted`,
`TestRestoreMarkerThatTheBucketHidesStillStopsDeletions`, `TestStaleReadReleasesNoObjectOfAnAbandonedBackup`, `TestStaleReadOfAManifestFileAbandonsNoBackup`, `TestOneBackupBetweenFailuresReleasesNoObject`,
`TestObjectsOutlastTheListingsOfAStoreWithALongRetryTimeout`, `TestStaleListingReleasesNoObjectOfAnAbandonedBackup`,
`TestLaterBackupThatOneListingOmitsIsStillRestored`, `TestLaterBackupThatOneListingOmitsOutlastsItsPredecessor` and `TestStaleListingHidesNoBackupFromARestore`.
