# A restore refused, and then deleted, the only current backup

Status: fixed

Found by an independent model tester. Cluster A was restored into B, returned intact, and resumed once its marker was
deleted. After A's loss, a restore refused A, took B's stale backup and deleted A's: 200 of 601 records remained.

**Cause.** A restore trusted B's list of imported clusters, whatever A had written since.

**Fix.** B supersedes A only while the marker of that restore exists and names A's newest backup. Otherwise both are
offered, the restore needs `--cluster-id`, and it deletes no backup of the other. A cluster also records the
predecessors of its source as imported, so that it refuses the other one, which would duplicate rows.

**Cost.** One empty import per predecessor. After an interrupted restore by 0.3.0, which wrote no marker, the operator
must choose the cluster.

**Test.** `TestClusterThatResumedAfterARestoreIsRestorable`, `TestRestoreKeepsTheBackupsOfAResumedPredecessor`.
