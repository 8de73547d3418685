# A trial restore could delete the objects of a running cluster

Status: fixed

Found by a model, in a review of the restore. The trial cluster reported no problem, and was free to merge and delete
objects that the running cluster still listed.

**Cause.** The marker of a restore informed only the old cluster.

**Fix.** A cluster that finds such a marker writes one for its successor. That one still writes backups, but reports
`backup_failing` and deletes no object until the operator deletes the marker. `admin restore` states the takeover.

**Cost.** An old cluster that returns after a real restore also stops its successor's deletions. The restore itself is
not refused, and an old cluster of 0.3.0 writes no marker.

**Test.** `TestSuccessorOfARunningClusterBacksUpButDeletesNoObject`.
