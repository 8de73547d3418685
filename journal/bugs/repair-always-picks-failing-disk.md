# Repair chose a failing disk again and again

Status: fixed

Found by an independent model tester. The only node of a zone had no free inode, and another node was lost. Two healthy
nodes could take the copies, but 24 parts kept one copy.

**Cause.** The planner ranked targets by role and zone, and forgot where a move had failed. It also always gave a move
to the first holder.

**Fix.** The planner counts each part's failed moves by executor and target, and chooses the nodes with the fewest. That
covers repairs, drains, evictions and moves by age, and an executor that cannot use the bucket.

**Cost.** A copy can go to a worse zone after a failure; rebalancing moves it later.

**Test.** `TestRepairAvoidsADiskThatRefusesCopies`.
