# One hung disk blocked the reads of healthy nodes

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** Counts and the list of services got no response through any node while one node's block device did not
  answer. If only writes stalled, each took 10 s.
- **Cause:** The owner of a partition read its files, and wrote its journal, without a deadline, and kept answering
  keepalives.
- **Fix:** These calls run on a goroutine of their own, with a timeout of 3 s (30 s for the journal's fsync). While one
  is overdue, the node has no views and does not advance, so every kind of read goes to the standby or the rows. A
  timeout at the caller was rejected: it cannot tell a hung disk from a busy node, and would send an overloaded cluster
  to the rows.
- **Cost:** One goroutine for each read of a rollup file.
- **Test:** `TestStalledDiskDoesNotBlockReads`, `TestStalledJournalDoesNotBlockTheAdvance`.
