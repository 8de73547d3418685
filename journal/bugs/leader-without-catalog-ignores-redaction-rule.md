# A partitioned or paused leader ignored an acknowledged redaction rule

Status: fixed

**Found by** an independent model tester.

**Symptom.** Three of seven nodes kept a shard but not the catalog, and stored the card numbers of later batches. A leader that resumed after a pause
wrote them to its log.

**Cause.** The acknowledgement waited only for the holders of read leases, and ingest needs no lease.

**Fix.** A change is acknowledged once a majority of each shard's voters has saved its revision. A leader without a lease asks a majority of its voters
before it appends, and answers 503 to a tenant whose revision it lacks. [The design](../redaction-fence.md) has the options and costs.

**Test.** `TestLeaderWithoutTheCatalogLearnsOfAnAcknowledgedRule`, `TestRuleIsNotAcknowledgedUnlessMostVotersSaveIt`, `TestLeaderMasksByTheRulesThatItHasConfirmed`.
