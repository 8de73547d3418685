# A restore lacks the last minutes before the loss of all machines

Status: limit

**Found by** the developers, as a documented limit (`restore_lacks_five_minutes`).

**Symptom.** Batches that were acknowledged after the last restore point are missing: 113 and 117 s in the fault test, and more while backups fail.

**Cause.** Take two runs that differ only in whether one batch was acknowledged after the last write to the bucket. Once all disks are gone, they leave the
same bucket, so no restore can be right for both. Only a write to the bucket before each acknowledgement closes the window. Ingest would then stop whenever the bucket
is down, which the guarantees exclude, and each batch would wait for the bucket's visibility delay, 5 s in the simulator, of the 10 s that freshness allows. For the same
reason no bound can hold during an outage of the bucket.

**Fix.** None is possible. The store states the gap instead: the restore prints the point from which to resend, resends are deduplicated, coverage is `lost`
from that point to the restore, and `backup_failing` or `no_restore_point` shows before the window passes 5 minutes. Two causes of an unbounded window without a fault are
fixed: [spread senders](sparse-tenants-block-restore-points.md) and [compactions](compactions-prevent-restore-points.md).

**Cost.** None: no fix was made.

**Test.** `TestRestoreWithDefaultSettingsLosesAtMostFiveMinutes`.
