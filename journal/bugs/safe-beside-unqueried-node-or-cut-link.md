# The status said safe beside a lost disk or a cut link

Status: fixed

**Found by** an independent model tester (`replacement_reports_safe`, `safe_beside_cut_link`). 0.5.0 has both.

**Symptom.** The first status of a replacement was safe while the lost disk was still a voter. Beside a cut link between two of three nodes, the third said safe, although its stop ended all writes.

**Cause.** The node queried the members that it knew before it had the catalog, and a missing report counted as healthy. Safety counted the voters that the answering node reached.

**Fix.** It also queries the nodes that the current catalog adds. Each node reports its cut links, and a group is safe if, without any one voter, another has links to a majority.

**Not reproduced.** A lead said that the status was safe about 0.5 s after a voter was added. In 14 replacements on three nodes, another node was killed at the first `safe` with the new voter, and writes and reads went on.
The first case above has that symptom. Otherwise the voters in a status are up to an epoch old, like the rest of it.

**Cost.** A second round of calls after a change of the members. A cut link counts after about 5 s.

**Test.** `TestFirstStatusOfAReplacementIsNotSafeBesideTheLostDisk` and `TestSafetyNeedsALinkedMajorityWithoutAnyNode`, which both failed without the fix.
