# Cold rows returned to the warm tier, and an early restore hung

Status: fixed

Found by an independent model tester. After `tiers.warm` was raised, a merge moved cold rows to disks and out of the
backup. `admin restore` before all initial nodes had joined imported the parts and never answered.

**Cause.** A merge placed its outputs by age alone. The restore waited without a deadline for an epoch, which needs
shards.

**Fix.** Small parts merge only with those of their tier, and an output is never above its inputs, also in a bucket
outage. A restore first waits up to 20 s for an epoch, and otherwise fails without effect. Its wait for current listings
has a deadline too. The script's scrub case has [its own entry](object-scrub-skips-objects.md).

[Refills](../write-through.md#refills-and-eviction) do not return them either.

**Test.** `TestRaisedWarmAgeReturnsNoColdPart`, `TestMergeWithoutTheTierAgesKeepsTheTier`, `TestRestoreIntoAClusterWithoutShardsFailsWithoutEffect`.
