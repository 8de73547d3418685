# A cut-off shard acknowledged the first spread batch of a tenant

Status: fixed

**Found by** an independent model tester.

**Symptom.** In a partition, reads had a sender's second batch without its first, and stated no delay.

**Cause.** The catalog holds only tenants that it knows to spread, but a shard acknowledged every spread batch once its report was overdue. A confirmed report
was not enough either, because a leader of the catalog can fail before it seals that.

**Fix.** A spread batch is acknowledged once an epoch has it, or its tenant is known to stay registered until after the shard's last report. A node dates
its copy of the catalog by its heartbeats, so an old copy proves nothing. Otherwise the batch gets 503, before it is stored if the outage is known.

A registration that never ends was rejected: one batch without a host would make its tenant wait for every shard for good.

**Cost.** The first spread batch after 110 s waits for a seal, up to 0.5 s. Without the catalog, spread batches get 503 for a tenant that had none in that time
before the outage, and on a leader that is elected or restarted later in it.

A flush now also waits for the cut of a spreading tenant's other batches. It could commit between the building and the commit of a seal.

**Test.** `TestCutOffLeaderAcknowledgesSpreadBatchesOnlyOfHeldTenants`, `TestOutdatedRegistrationDoesNotHoldATenant`, `TestReportedFirstSpreadBatchWaitsForItsSeal`,
`TestFlushOfASpreadingTenantWaitsForTheCut`.
