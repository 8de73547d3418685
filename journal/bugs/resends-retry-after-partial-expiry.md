# A retry was stored twice after its part had lost another tenant's expired rows

Status: fixed

**Found by** an independent model tester.

**Symptom.** Without a bucket, a tenant raised its retention and backfilled while another tenant's burst filled the disks. After the burst had expired,
all 250 exact retries were stored again.

**Cause.** The outputs of a [rewrite without expired tenants](full-disks-with-two-retentions.md) are visible only from the next epoch, because earlier
ones read the input. The search for a batch's rows took that `FirstRowEpoch` for the epoch of their commit, skipped the part, and judged the batch expired.
The retention of batch index files and the report of lost ones made the same mistake.

**Fix.** Such a part has `FirstCommitEpoch`, merges preserve it, and all three use it. Lowering `FirstRowEpoch` was rejected on paper: a pinned epoch
would read the rows from both the input and the outputs.

**Cost.** An optional field of a part in checkpoints and manifests, only from cluster version 4.

**Test.** `TestRowsKeepTheirCommitEpochAfterAnotherTenantExpires`.
