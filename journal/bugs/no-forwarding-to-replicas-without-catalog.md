# A node forwarded nothing to replicas that were cut off from the catalog

Status: fixed

**Found by** an independent model tester.

**Symptom.** All replicas of a shard were cut off from the catalog and still acknowledged batches. A node without a replica, which reached them, answered 503
without one call.

**Cause.** It called only the nodes that the catalog marks as up, and those to which one of them redirects.

**Fix.** If no replica is marked as up, it tries them all. While one is, calls to the others would only delay a failover.

**Cost.** If they are really down, the 503 can take one RPC timeout longer.

**Test.** `TestCallLeaderTriesNodesThatAreDownOnlyIfAllReplicasAre`.
