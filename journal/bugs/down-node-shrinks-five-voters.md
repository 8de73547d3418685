# One down node shrank every group to three voters

Status: fixed

**Found by** an independent model tester.

**Symptom.** Five nodes in zones of 2, 2 and 1 had three voters 30 s after one node had stopped, with `under_replicated=0`. Two lost machines then cost
10 to 17% of the acknowledged records, although the stopped node returned with its disk.

**Cause.** `ComputeVoterCount` counted only the nodes that were not lost. Four voters cannot outlast a zone of two, so it fell to three, and the files of a
flush fell to two with it. The status compared the voters with that lowered number.

**Fix.** The count follows the members that are not draining, so only an operator lowers it. A lost voter without a replacement stays. That alone would have
let a repair put three of five voters into one zone, as in zones of 3, 2 and 1, so a zone now gets at most two. The leader relays the expected count, and
a shard that was created during an outage counts in `under_replicated`.

A first version preferred to keep the voter of a failed zone. In 8 of 300 random layouts, that made it the third of its zone.

**Cost.** With exactly five nodes, `under_replicated` stays above 0 until the node returns, is replaced or is declared lost. A drain beside a lost node waits for
one of those, and says so. `admin remove` of a lost fifth node needs a drain first, as it does with three nodes.

**Test.** `TestOutagesChangeNeitherTheVoterCountNorTheLimitPerZone`, which failed for 211 of its 300 seeds; `TestDrainBesideALostNodeKeepsTheRunningVoters`.
