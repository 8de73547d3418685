# A replacement that restarted was ready before its repair

Status: fixed

**Found by** an independent model tester.

**Symptom.** Replacing the next node after `/ready`, as the runbook allows, lost the catalog or 1,576 of 2,500 rows. Under a catalog leader
of 0.3.0, a replacement with only the catalog role was ready without its replica. Both were faults of the first fix of the replacement's
readiness.

**Cause.** That a node was new was kept in memory. Unknown voters counted as a complete catalog.

**Fix.** The file `new-member` exists from the creation of an identity until the node is first ready. With unknown voters, a node waits if
the catalog needs it: there are at most three candidates.

That alone failed on the real cluster: a leader of 0.3.0 adds the new voter before it removes the old one, so a node also waits until every
voter is a member.

**Test.** `TestRestartedReplacementStillWaitsForTheRepair`, and the pending repairs in `internal/catalog/retirement_test.go`.
