# Small disks without a bucket stayed full when flushed parts mixed two retentions

Status: fixed

**Found by** an independent model tester.

**Symptom.** A burst with a retention of 30 s filled disks of 60 MB. Ten minutes later most of it was still there, and flushes failed.

**Cause.** Each flushed part was larger than the room for its merge, and a few rows of another tenant kept it from
[expiring whole](full-disks-of-flushed-parts-never-expire.md).

**Fix.** From cluster version 4, the planner rewrites such a part without its expired tenants. The rewrite has no horizon, so pins retain the input as
after any expiry, and the catalog records the expiry for the rollups.

**Cost.** A command field. A pin of any of the part's tenants retains all of it.

**Test.** `TestPartThatIsTooLargeToMergeLosesItsExpiredTenants`.
