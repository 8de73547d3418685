# A deposed leader's report ended a held epoch

Status: fixed

Found by an independent model tester. A paused leader resumed on the catalog's side of a partition, while its successor
acknowledged batches on the other. Snapshots then had a gateway's batch 30 without 9 earlier ones.

**Cause.** A report was dated at its sending, and the leader did not yet know that it was deposed.

**Fix.** Each Raft heartbeat carries its sending time, which followers of any release return. A report is dated at the
newest time that a majority has returned. The same confirmation replaces the log entry that each refusal of a gap had
added, and that an idle shard never truncated.

A deposed leader of the catalog could likewise confirm a report that its successor lacked (found by reading). Its answer
now releases acknowledgements only within 800 ms of its own last confirmation.

**Cost.** Reports are up to 100 ms and a round trip older.

**Test.** `TestCatalogLeaderWithoutFollowersConfirmsNoReport`,
`TestLeaderWithoutFollowersDoesNotAdvanceItsReportTime`, `TestOnlyAMajorityConfirmsALeadership`.
