# Parts of the log were outside the backlog

Status: fixed

Found by a model developer who read the code. A batch with one valid record and 1 MB of rejected ones counted as 1.6 KB,
although the log keeps its whole payload. While flushes stalled, only the disk limit, which refuses every tenant, bounded
such a sender. A new leader also counted nothing for the entries of its predecessor until it had decoded them.

**Fix.** On a leader, each tenant's backlog in a shard is at least the size of its payloads in the log. That also makes
a flush due. Ordinary rows are larger than their compressed payloads, so their count is unchanged.

**Test.** `TestBacklogOfALeaderCountsItsLog`.
