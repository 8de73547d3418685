# Raft files were never scrubbed

Status: fixed

Found by an independent model tester. Two flipped bits on different nodes, at any distance in time, made both discard
their state at the next restart.

**Cause.** Snapshots and segments were read only at a start.

**Fix.** A node reads them from the device at 8 MiB/s, with a pause of `tiers.scrub_interval`. After a finding it counts
as failing, and joins as a new node once the others can do without it. Discarding at once would let a flipped bit stop a
group that has a node down.

**Cost.** Up to 8 MiB/s of reads. Each pass drops the log's pages from the cache.

**Test.** `TestRunningHostFindsDamagedFiles`, `TestVerificationIgnoresReleasedAndReplacedFiles`,
`TestRunningNodeFindsDamageAndRejoins`, `TestDamagedNodeKeepsRunningWhileItsGroupsNeedIt`.
