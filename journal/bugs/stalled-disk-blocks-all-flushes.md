# One stalled disk blocked the flushes of all nodes

Status: fixed

Found by an independent model tester. Writes stalled on one of four nodes. The three healthy nodes answered 937 of 3,146
batches with 429.

**Cause.** The write of a copy had no deadline of its own. A flush that chose the node waited for its whole timeout,
which also prevented the fallback, and the next flush could choose the node again. Merges and moves waited 10 minutes.

**Fix.** Each read and write of a copy by the mover or for another node has a deadline of 10 s plus 0.5 s per MiB, as
has each transfer. While one is overdue, the disk refuses the next ones at once. New parts avoid a node for 30 s after a
write that timed out, and a call ends when its node becomes lost.

**Cost.** One more copy in memory of each written chunk, and a goroutine per operation. A disk below 2 MiB/s per file
takes no copies. A query's first read of its own node's file has no deadline; the coordinator hedges that task.

**Test.** `TestNewPartAvoidsAStalledDisk`, `TestReadOfAStalledDiskUsesTheOtherCopy`, `TestCallEndsWhenItsNodeIsLost`.
