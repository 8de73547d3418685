# A paused node that was removed wrote an erased value into the audit

Status: fixed

**Found by** an independent model tester.

**Symptom.** A node was paused and removed, an erasure completed, and the node was resumed. The audit then had the address in 5 of 5 records, in one of three runs. In the others the node stored nothing. This is a regression since 0.5.0.

**Cause.** The [fix for a restarted node](removed-node-stores-erased-value.md) trusts a catalog state of any age. `followFeed` ends with the first response that has the removal, and `CheckRedactionRules` needs no lease from then on.

**Fix.** A removed node fetches the catalog up to the leader's index before each batch of records. The timeout of the batch starts before that, so a pause after the check ends it.

That fetch also let a request finish that had waited for the catalog past the drain, so it was answered after the last batch, and had no record. Another tester saw that in 4 of 24 runs.
The node now closes its connections first. No Go test forces that race.

**Cost.** A removed node that no longer reaches the catalog exits without storing its spool.

**Test.** `TestRemovedNodeConfirmsNoStateThatLacksAnErasure`, which failed without the fix.
