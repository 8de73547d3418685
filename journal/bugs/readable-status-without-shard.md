# The status said "readable" without any voter of a shard

Status: fixed

**Found by** an independent model tester.

**Symptom.** With separate catalog nodes and all voters of a shard down, counts got 503, and the status said "Readable: yes".

**Cause.** A shard without a quorum cleared only "safe" and "writable".

**Fix.** Each node reports the commit indexes of its replicas. Such a shard is readable only if its cut is flushed, or a reachable voter has it.

**Cost.** Each node's health report has the commit index of each of its shard replicas. A voter that reports none, as one of 0.5.0, counts as having the entries.

**Test.** `TestShardWithoutAQuorumIsReadableOnlyWithItsSealedEntries`.
