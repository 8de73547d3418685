# A resend was dropped because another resend had the same rows

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a raise of the retention, 30 expired batches that shared a line were resent, one for each flush. After 7 to 9, all were `duplicate`.

**Cause.** The search for a batch's rows skips the parts that were committed after its index file. The flushes of the resends made the shard merge that file, and
the output has the epoch of the merge, so their rows counted as those of the other batches.

**Fix.** While a tenant's retention covers times that have expired, the files that can predate the raise are not merged. The catalog does not record when that
was, so those are the files of over 1 MiB and the 40 oldest others of each day. Rows of an origin and 5 s also count only if at least half of them are found.
Small parts that end by the tenant's newest expired row are not merged with later ones, because a part has one first epoch.

**Rejected.** An epoch in each index record, or a mark on each resend together with the epoch of each tenant's last expiry, would be exact. Both change a stored
format. Storing every batch that lacks some rows would double the retained rows of a partly expired one.

**Failed attempts.** Skipping each part with any later row fixes the open case, but misses retained rows, whose batches would be stored twice
(`TestRowsKeepTheirCommitEpochAfterAnotherTenantExpires`). Counting only whole groups of an origin and 5 s misses stored rows too, and leaves the open case.

**Cost.** One more part for each signal of a tenant. A day that gets a backfill in that state keeps up to 40 small index files for each shard, and its others reach only 1 MiB.

**Second fix.** Resent rows still counted as old after a merge with a part that had survived although it ends as early, or if their first merge included later rows. No small part
with a time before the tenant's newest expired row is merged now, which leaves a backfill of such times with one part per merge and day. A batch of which only some rows are found
reports all its records of expired times as rejected, because the rows found can be another batch's. A sender that resends those can double the ones that had remained.

**Tests.** `TestExpiredBatchIsStoredAgainAfterIndexFilesOfItsDayAreMerged`, `TestIndexFilesOfExpiredRowsAreMergedWhileTheRetentionRejectsResends`,
`TestEqualRowOfAnotherBatchDoesNotCountAsStored`, `TestResentRowsAreNotMergedWithLaterRetainedRows`, and `TestResentRowsAreNotMergedWithRetainedRowsOfTheirTime`.
