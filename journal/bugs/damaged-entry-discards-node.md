# A read of a damaged log entry discarded the node at once (open for a restart)

Status: limit

**Found by** an independent model tester.

**Symptom.** The scrub had found the damage, and kept the node running because another was down. A leadership then moved to it, it read the
entry and joined as a new node, and the catalog had no quorum until the other returned. Two damaged nodes both discarded their state, and if
neither read the entry, they waited for each other for ever.

**Cause.** All groups of a node share one log and one event loop, so any failed read stopped them all. The scrub never withdrew a finding.

**Fix.** Raft gives an index and a term to only one entry, so a replica gets a corrupt entry from any peer, and appends it as a copy. Until
then, reads of that entry get 503, and a leader sends its followers only the entries before it. The scrub repeats its check while it waits,
and withdraws the finding once the corrupt segment is released. A peer of 0.3.0 has no such call. A leader whose snapshot file is corrupt
hands over to another voter.

**Still open.** A start with a corrupt batch cannot know which records it had, and one of them can be a vote, so skipping it could elect two
leaders. Raft has no way to postpone the apply of an entry either. In both cases the state stays in `retired/`, and with one damaged disk
nothing is lost.

**Test.** `TestCorruptEntryIsReadFromAPeer`, `TestLeaderSendsAFollowerThePeersCopyOfACorruptEntry`, `TestSegmentWithACorruptEntryIsReleased`,
`TestLeaderWithACorruptSnapshotLetsAnotherVoterSendOne` and `TestNodeCountsAgainOnceItsFilesAreIntact`. `TestLogWithACorruptEntryOpens` is expected to fail.

**Flaky tests.** `TestLogWithACorruptEntryOpens` once found its host stopped. It had corrupted an entry that the state machine had applied, but
that Raft did not yet count as applied, which is the open case. With that notice delayed by 300 ms, 7 of 320 runs of the four tests of corrupt
entries failed. They now wait for it, and none does.
