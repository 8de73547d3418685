# A node whose files were deleted still counted as a replica

Status: fixed

Found by an independent model tester. It kept acknowledging into its unlinked log, with `under_replicated` 0.

**Cause.** The directory was checked only at a start.

**Fix.** Every 2 s a node checks that its segments and snapshots exist, and treats a missing one [like
corruption](raft-snapshots-are-never-scrubbed.md). It rewrites a missing or corrupt identity file. A member that
starts with an empty `raft/` joins as new.

**Test.** `TestRunningNodeFindsDamageAndRejoins`, `TestDamagedNodeKeepsRunningWhileItsGroupsNeedIt`,
`TestIdentityIsReplacedUnlessItsStateIsIntact`.
