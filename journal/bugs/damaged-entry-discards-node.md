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

**Fix of a start.** A start with a corrupt record cannot trust its header: it can be a vote, so skipping it could elect two leaders. But the batch header
verifies the record's checksum. The node therefore asks the group's voters for the entry that the unverified header names, overwrites the record if the result has that
checksum, and opens the log again. On three processes with one down and five damaged entries, writes resumed after 1 s. Before, they got 503.

**Cost.** Only a start with a corrupt log is slower: it reads the log twice more, and can wait five election timeouts for each silent peer and damaged entry. No format changes.

**Still open.** Nothing can rebuild a damaged header, state record or snapshot, or an entry that no running peer has. That includes a lost sector that spans two records, and a restart
of all nodes. Opening the log up to the damage would give an old disk, which with three voters waits for the same missing node. A second copy of each vote and entry header would help, but is a new
format. The state stays in `retired/`, and with one damaged disk nothing is lost.

**Test.** `TestCorruptEntryIsReadFromAPeer`, `TestLeaderSendsAFollowerThePeersCopyOfACorruptEntry`, `TestSegmentWithACorruptEntryIsReleased`,
`TestLeaderWithACorruptSnapshotLetsAnotherVoterSendOne` and `TestNodeCountsAgainOnceItsFilesAreIntact`. `TestLogWithACorruptEntryOpens`, which failed before the fix of a start, and
`TestCorruptEntryIsReplacedOnlyByItsOriginalBytes`. `TestLogWithACorruptRecordHeaderOpens` is expected to fail.

**Flaky tests.** `TestLogWithACorruptEntryOpens` once found its host stopped. It had corrupted an entry that the state machine had applied, but
that Raft did not yet count as applied, which still stops the host. With that notice delayed by 300 ms, 7 of 320 runs of the four tests of corrupt
entries failed. They now wait for it, and none does.
