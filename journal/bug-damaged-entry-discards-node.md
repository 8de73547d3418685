# A read of a damaged log entry discards the node at once (open)

**Found by** an independent model tester.

**Symptom.** The scrub had found the damage, and kept the node running because another was down. A leadership then moved to it, it read the
entry and joined as a new node, and the catalog had no quorum until the other returned.

**Cause.** Raft cannot go on without an entry, and all groups of a node share one log and one event loop, so the read stops them all. A
restart does the same, because the log does not open.

**Fix.** None. It needs a replica that can stop alone, or the repair of one record from a peer; neither was built. The state stays in
`retired/`. With one damaged disk nothing is lost.

**Test.** `TestDamagedEntryStopsOnlyItsReplica`, expected to fail.
