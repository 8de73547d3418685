# A paused node that was removed writes an erased value into the audit

Status: open

**Found by** an independent model tester.

**Symptom.** A node was paused and removed, an erasure completed, and the node was resumed. The audit then had the address in 5 of 5 records, in one of three runs. In the others the node stored nothing. This is a regression since 0.5.0.

**Cause.** The [fix for a restarted node](removed-node-stores-erased-value.md) trusts a catalog state of any age. `followFeed` ends with the first response that has the removal, and `CheckRedactionRules` needs no lease from then on.

**Attempts.** No fix was tried.

**Cost.** None: no fix was made.

**Test.** `TestRemovedNodeConfirmsNoStateThatLacksAnErasure`, an expected failure, shows the cause.
