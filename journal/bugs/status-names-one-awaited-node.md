# The status named only one of two awaited nodes

Status: fixed

**Found by** the five-voter forms of the tests in `test/fault/recovery_test.go`.

**Symptom.** After a restart of all nodes without two voters of the catalog, `admin status` advised declaring the first one lost, which is refused. It did not name the second, whose start would have sufficed.

**Cause.** The error was built from the first awaited node.

**Fix.** It names each, and advises what `declare-lost` does: start one, or recover without all.

**Test.** `TestEmptyDiskEndsTheWaitAfterAllNodesRestart/voters=5`, seen to fail.

**Cost.** None.
