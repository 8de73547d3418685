# A restore imports all parts in one catalog entry (open)

Found by an independent model tester. The restore of 360,000 parts succeeded, but its node reached 2.85 GB of its 3 GiB.

**Cause.** The entry has 129 MiB for that many parts. In one process without Raft, decoding the backup, encoding the entry and
applying it keep at most 510 MiB alive and allocate 1.7 GiB, so the peak is probably mostly uncollected garbage and Raft's copies.
Both grow with the backup, and an entry cannot exceed the 1 GiB of an RPC, which is about 2.8 million parts.

**Not fixed.** The catalog accepts one import for each source cluster. An import in several entries needs a new command, and
a state in which reads, rollups and backups ignore a partial import. That was judged riskier than the limit, and not attempted.

**Test.** `TestRestoreImportsInBoundedEntries`, an expected failure.
