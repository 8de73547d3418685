# The successor of a trial cluster deleted the objects of the running original

Status: fixed

**Found by** an independent model tester (`second_restore_deletes_running_cluster`).

**Symptom.** B restored A, which kept running. C then restored B, reported no problem, and its sweep deleted the only copy of A's new rows.

**Cause.** A answers only the restore that it knows, under B's prefix, and C read only its own.

**Fix.** A cluster also obeys the `running-` markers of all clusters that it has imported, at the cost of one more listing for each backup.

**Test.** `TestSecondSuccessorOfARunningClusterDeletesNoObject`.
