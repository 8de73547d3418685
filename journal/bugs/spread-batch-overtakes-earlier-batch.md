# A spread batch overtook earlier acknowledged ones

Status: fixed

Found by an independent model tester. A gateway alternated between batches of one host and of two. All 20 snapshots had
a spread batch without earlier ones.

**Cause.** Only spread batches, and the small ones of a named relay, waited for their report before the acknowledgement.

**Fix.** Every batch of a tenant that the catalog lists as spreading waits. A new leader's first batches of any tenant
wait for its first report, since its copy of the catalog can be older than its predecessor's.

**Cost.** One round trip to the catalog's leader for each batch of such a tenant. If the catalog is unreachable,
acknowledgements of such a tenant, or of any after a shard's election, pause once for up to 2 s.

**Test.** `TestEveryBatchOfASpreadingTenantWaitsForItsReport`.
