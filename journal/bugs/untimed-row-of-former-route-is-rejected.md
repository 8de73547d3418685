# A stored record without a time was reported as rejected

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a restore into another shard count, the retry of a spread batch was a `duplicate` that reported its records without a time as rejected. Sending them again doubled them.

**Cause.** The lookup at the batch's former route returned only a lower bound of its receive time, and that range overlaps the restore's gap.

**Fix.** The lookup returns the exact time, which the index has.

**Cost.** Two more index lookups for such a retry.

**Test.** `TestUntimedRowOfAFormerRouteIsSearchedForAtItsReceiveTime`, which failed without the fix.
