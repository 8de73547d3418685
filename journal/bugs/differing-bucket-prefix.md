# A mistyped prefix on one node committed unreadable objects

Status: fixed

Found by an independent model tester. One node restarted with `prodution` in `object_store.url`. It committed cold parts
there, reads failed on all nodes, and the status showed no problem.

**Cause.** Nothing tied a cluster to a location. The probe read back only the node's own object.

**Fix.** A node writes, deletes and scrubs objects, and writes backups, only once it has confirmed its location. No
other bucket and prefix may have more of the running nodes, and the location must have the cluster's marker or, after an
upgrade or a restore, its objects. Before the first object, a majority must agree, and a node with the most common host
writes the marker. So the URL can still change while there are no objects, or together with a copy of the bucket. The
probe reports a failed check, and other nodes take over the moves.

**Cost.** One marker per URL, under `clusters/`. Until a node has confirmed its location, each probe asks all nodes for
theirs. Nodes of 0.3.0 are not checked, and objects that they misplaced must be moved by hand; the scrub names them.

**Test.** `TestNodeWithAnotherPrefixStoresNoObjectAndOthersTakeOver`,
`TestAllNodesWithAnotherPrefixThanTheObjectsStoreNone`, `TestFirstObjectNeedsTheServerOfTheOtherNodes`.
