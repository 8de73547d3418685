# A retry reported stored records as rejected, and an agent accepted records that it never stored

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a limit was lowered, the retry of a stored batch listed rejections, and a sender that followed them doubled the records. After a limit was raised,
an agent answered `stored` to a request that it had wholly rejected before, and the store took that for a retry.

**Cause.** No count in the index meant both "no rejections" and "unknown". A batch without a valid record had no key to look up. The agent spooled such a
request under its digest.

**Fix.** No count means none, except for batches from before cluster version 4. A batch with rejections looks up its content key even if it will not store one.
A lookup on another shard returns the counts too. The agent spools no request without a valid record.

An agent also repeats the rejections of its last 16,000 requests. After its restart it reports those of the current limits, and logs and keeps the batch
if the store's differ.

**Cost.** A batch with rejections needs a lookup in the batch index, whose response between shards has the counts. An agent caches up to 4 MiB of rejections.

**Test.** `TestRetryUnderLowerLimitsReportsNoRejection`, `TestRejectedBatchWithoutAnIDIsStoredOnceTheLimitsAdmitIt`, `TestRequestWithoutAValidRecordIsNotSpooled`,
`TestRetryUnderOtherLimitsRepeatsTheFirstRejections`.
