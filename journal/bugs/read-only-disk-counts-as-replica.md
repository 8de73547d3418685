# A node with a read-only or stalled disk counted as a replica

Status: fixed

Found by an independent model tester. The status had no problem, nothing was repaired, and another node's reboot stopped
the catalog.

**Cause.** Heartbeats said nothing of the log.

**Fix.** A node whose write hangs for 5 s stops its heartbeats, so that nothing waits for its disk. One whose writes
fail stays up, because its copies are readable, and reports the failure. It then counts in `under_replicated`, the
status and an alert, and is replaced after `cluster.replacement_delay`.

**Cost.** A disk that is full or stalled for the replacement delay now causes a repair.

**Test.** `TestFailingNodeStopsCountingAndIsReplaced`, `TestNodeWithAHungDiskIsDown`, `TestAssess`.
