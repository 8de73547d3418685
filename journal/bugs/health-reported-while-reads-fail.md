# The status and `/ready` reported health while reads failed

Status: fixed

Found by an independent model tester. Nodes had an unreachable advertised address, or no bucket URL beside cold data, or
had been isolated for 30 s.

**Cause.** Only outgoing heartbeats counted, a failed call for a node's failures was ignored, and readiness was latched.

**Fix.** A node that no other has reached for 10 s is failing and not ready. The status counts no copy that it cannot
reach, and reports a missing bucket. A node is not ready after 10 s without both the catalog and most shards; requiring
the catalog alone would stop ingest at the load balancer whenever it is down.

**Cost.** A status takes up to 2 s while a node is silent but not yet down.

**Test.** `TestUnreachableNodeIsNotReadyAndIsReported`, `TestIsolatedNodeIsNotReady`, `TestAssess`.
