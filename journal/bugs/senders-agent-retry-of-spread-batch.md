# A spread batch was stored again when its retry had a watermark

Status: fixed

Found by an independent model tester. A restarted agent sends no watermark for 50 s, so before `finalize-upgrade` its
large batches of two hosts were spread. The application's exact retries had a watermark; 10 of 12 were stored twice.

**Cause.** `findFormerRoute` looked in the spread shard only if the retry itself could have been spread.

**Fix.** Every large gateway batch without a sequence is looked up there. The lookup also searches the untimed index
files, because a watermark changes the index time of a batch without timestamps. A leader that has no catalog yet
cannot compute the shard, and answers 503. The other shard's leader confirms its leadership before it answers, since a
deposed one lacks its successor's batches.

**Cost.** During an upgrade and for an hour after it, large gateway batches with watermarks need a quorum of a second
shard, and a round trip in it.

**Test.** `TestRetryWithAWatermarkIsLookedUpWhereItWasSpread`, `TestLookupFindsAnUntimedBatchWhoseRetryHasAWatermark`,
`TestDeposedLeaderAnswersNoLookup`.
