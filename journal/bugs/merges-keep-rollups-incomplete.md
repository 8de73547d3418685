# Merges kept new rollup replicas incomplete

Status: fixed

**Found by** an independent model tester.

**Symptom.** 135 to 236 replicas stayed incomplete throughout a zone outage. Their rebuilds failed for a few kilobytes of the class `merge`.

**Cause.** A standby copied its cells in that class, on both nodes. During a backlog, one merge after another holds all of its memory.

**Fix.** Such steps have the class `read`, as a tenant of their own.

**Cost.** Their guaranteed share of the slots is a turn in 5%, not in 15%.

**Test.** `TestStandbyIsCopiedWhileMergesHoldTheirMemory`, seen to fail.
