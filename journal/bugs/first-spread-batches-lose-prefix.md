# A tenant's first spread batches were not a prefix

Status: fixed

Found by an independent model tester. If the catalog's leader was killed just after them, 15 of 20 pins had holes.
Without a fault, a gateway's first large batch overtook its small one.

**Cause.** A node named a spreading tenant until one heartbeat was answered, and the leader had that only in memory.
Batches from before the registration were not fenced.

**Fix.** Every replica derives the spreading tenants from its headers, and names them until an epoch includes their
batches. A flush waits for that epoch, because it would raise the cut. From cluster version 4, the registration holds
the tenant's epoch until the leader of every shard has reported with a catalog index that includes it.

Before cluster version 4, the catalog's leader gets the same hold by stating that reports are lacking, which 0.3.0 applies alike. That holds
every tenant with a spread sender, so it pauses after 10 seals, and it needs the catalog index that only upgraded nodes report.

**Rejected.** Registering before the commit would need the catalog for a tenant's first batch.

**Cost.** The first spread batch after 2 minutes delays its tenant's snapshots by one more seal, 0.5 s. A flush with
spread batches waits for a seal.

**Test.** `TestSpreadTenantIsReportedUntilAnEpochHasItsBatch`,
`TestFirstSpreadBatchHoldsTheEpochUntilAllLeadersFenceItsTenant`, `TestSealHasTheLowestCatalogIndexOfTheCurrentLeaders`,
`TestFirstSpreadBatchHoldsTheEpochBeforeTheUpgradeIsFinalized`.
