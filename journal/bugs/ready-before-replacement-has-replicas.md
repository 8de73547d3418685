# A replacement was ready without replicas

Status: fixed

Found by an independent model tester. `/ready` was 200 after 0.2 s, so replacing the next node lost the cluster.

**Cause.** Readiness looked only at shards that were already placed on the node.

**Fix.** A new member is ready only when no group or part that its roles could serve lacks a replica or copy on a
member. Nodes that are merely down do not count, nor does the rule apply after a restart, so that an impossible repair
cannot keep a whole cluster out of its load balancer. A voter of the catalog must also have rejoined its group.

**Cost.** A new node is not ready for as long as the repair takes.

**Test.** `TestReplacementIsReadyOnlyWithItsReplicasAndCopies`, `TestNewMemberAwaitsOnlyTheRepairsOfItsRoles`.
