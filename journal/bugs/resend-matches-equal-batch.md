# The resend of a lost batch is a duplicate of an equal batch

Status: fixed

**Found by** an independent model tester (`all-equal` of `equal_prefix_is_not_resent`).

**Symptom.** Two workers of one origin log the same health checks with times in seconds, in batches with their own IDs. Only the object of the second is lost. Its resend gets `duplicate`, and 3 of 6 rows exist.

**Cause.** A merged row has no batch identity. If the lost part had other rows of those times instead, and the surviving rows were this batch's, the catalog, the batch index and all readable rows would be the same.
`duplicate` is then right, so no decision is right in both cases.

**Rejected.** Reporting such rows as rejected would do so for every intact batch with times in milliseconds beside a lost part. A batch identity in each row changes the format of parts, and helps no existing one.

**Cost.** None.

**Test.** `TestBatchThatEqualsAnotherIsMissingWithItsPart` is expected to fail (`resend_matches_equal_batch`).

**Fix.** Since 0.7.0, [rows are no longer compared](../identity-decides-duplicates.md).
