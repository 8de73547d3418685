# A start from old copies of all data directories was not reported

Status: fixed

**Found by** an independent model tester (`directory_rollback_is_not_reported`).

**Symptom.** With a sender active, the status had no problem, and the window of the lost rows was `complete`.

**Cause.** `backup_failing` came only from a failed backup, and backups succeed once the cluster has a new object.

**Fix.** Before it copies the later backup, the cluster records the rollback in its catalog. Coverage then states the time since its last restore point as
lost, and the status has `backup_failing` until the copy is deleted. A backup of nodes that `admin recover` gave up does not count, since that states its own gaps.
Until the first backup after the start, and without a bucket, nothing can tell.

**Cost.** A catalog command of cluster version 6. The whole time since the restore point is `lost`, and `backup_failing` stays until an operator deletes the copy.

**Test.** `TestRollbackIsStatedUntilTheCopyIsDeleted`.
