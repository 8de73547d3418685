# Rebalancing left some parts in one zone

Status: fixed

Found by an independent model tester. It was a lead from reading, which the test confirmed: a new zone got no batch
index, and no part at all once its disk was half full.

**Cause.** Only merged parts were candidates, and a better zone had the same limit as an even load.

**Fix.** Batch indexes are candidates too, and a move to a better role or zone may fill a disk to 60%, which is below
the eviction threshold.

**Test.** `TestBatchIndexGetsASecondZoneOnAHalfFullDisk`.
