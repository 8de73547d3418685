# With half of the members down, cold moves stopped silently and deletions went on

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a rolling restart with 3 of 6 members down, nothing reached the cold tier, and the status had only `node_down`. The
same nodes did delete objects. With an outdated URL, the catalog then forgot objects that stayed in the current location.

**Cause.** A node needed a majority for its first write after each start, but not for a deletion.

**Fix.** A move of the cold tier stops all nodes, so a node now takes the confirmation of a running peer with the same location. Deletions
need it too. After a stop of all nodes, a minority cannot tell whether the others have a new URL, and reports `cold_tier_blocked`.

**Test.** `TestRollingRestartKeepsTheBucketConfirmedWhileHalfOfTheNodesAreDown`, `TestMinorityThatStartsFirstDeletesNoObject`,
`TestUnconfirmedBucketIsAProblemWhileNodesAreDown`.
