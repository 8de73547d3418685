# A flush took the whole backlog as one part

Status: fixed

An independent model tester found this by reading. A backlog of up to 3 GiB could exceed the size limit of an RPC, or
the timeout of every attempt. A follower of an idle shard also kept rows that it had built for a read.

**Cause.** A flush always ended at the applied index. A release kept a segment that ended with entries without rows.

**Fix.** A part takes at most four times the flush size, and 512 MiB. After a timeout, the next takes half as much. A
release drops a segment without later rows.

**Test.** `TestBacklogIsFlushedInParts`, `TestFollowerOfAnIdleShardReleasesItsBuiltRows`.
