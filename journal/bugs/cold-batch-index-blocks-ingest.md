# A new node, or a lost bucket, left a shard without its batch index

Status: fixed

Found by an independent model tester. A node that joined during a bucket outage, or after `accept-missing-objects`, led a
shard and refused logs without a time with 503. After the loss, so did every node for a resend of the lost period, until the
index expired.

**Cause.** A node read an index file only from its catalog locations, and took a lost file for an unreachable one.

**Fix.** A node also asks the shard's other replicas for their copies. A file counts as empty if the loss is accepted, its
object is missing, and so is that of every part that can have its rows: those with rows from before its commit and before
the end of its range. No retry can then duplicate a row. The empty file stays in memory only, until a merge replaces it.

**Rejected.** Skipping every missing file would duplicate the rows that have survived.

If such a part survives, [the batch's own rows decide](lost-index-beside-surviving-parts.md).

**Cost.** A cold index file is first requested from two replicas. Proving a loss takes one request for each older object,
once on each node.

**Test.** `TestNewReplicaReadsTheBatchIndexFromAnother`, `TestBatchIndexIsSkippedOnlyIfLostWithItsRows`,
`TestBatchIndexIsLostOnlyWithAcceptanceAndAllItsRows`.

A tester then found that a merge replaced the entry of a skipped index, so retries were stored twice after the objects had returned. Merges now leave
such an entry (`TestMergeKeepsTheEntryOfALostBatchIndex`).
