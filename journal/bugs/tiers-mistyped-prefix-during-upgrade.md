# The first upgraded node could commit an object under a mistyped prefix

Status: fixed

Found by an independent model tester, in a 0.3.0 cluster without objects. Its records stayed unreadable after the
correction of the prefix.

**Cause.** The survey of locations left out the nodes of 0.3.0, so one upgraded node was a majority.

**Fix.** They count as nodes that have not confirmed the location. That alone stalled the first cold move even with
a correct prefix, so an upgraded node forwards it to a node of 0.3.0 while those are at least half.

**Cost.** In a cluster without objects, other cold writes of upgraded nodes fail until a majority is upgraded or a
node of 0.3.0 has written an object.

**Test.** `TestOneUpgradedNodeOfThreeStoresNoFirstObject`, `TestNodeOfTheOldReleaseExecutesTheFirstColdMove`.
