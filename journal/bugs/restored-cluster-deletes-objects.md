# An old cluster deleted the objects of its successor

Status: fixed

Found by a model, in a review of the documents. The documents stated it as a limit: after a restore, the old cluster
must never run again.

**Cause.** Nothing told the old cluster about the restore.

**Fix.** The marker of a restore is among the old cluster's backups. Once that cluster lists it, its backups fail, which
the status reports and which stops all its deletions.

**Cost.** A restore into a trial cluster on the same bucket stops the backups of the running one until the marker is
deleted.

**Test.** `TestRestoredClusterCannotBackUpAndSoDeletesNoObject`.
