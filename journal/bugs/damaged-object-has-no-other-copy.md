# A damaged cold object cannot be repaired

Status: limit

**Found by** a model, in a review of the documents.

**Symptom.** An object that the bucket has corrupted or lost makes the reads of its part fail.

**Cause.** The object is the only copy of its rows.

**Why no fix is possible in the cluster.** A move to the cold tier deletes the files, the log is long truncated, and rollups and backups have no rows.
The bytes thus exist nowhere else. A second object in the same bucket doubles the cost of 13 months, and shares the usual causes: a lifecycle
rule, a deleted prefix or bucket. An independent copy is what the bucket's versioning and replication provide.

**What is done.** The scrub, which a failed read also starts, restores the object from any version in the bucket that has its checksum. It does not once the loss is accepted, because
resends can have replaced the rows. Without such a version, reads fail instead of omitting rows, the status names the object and a bucket without versioning, and
[ingest and merges go on](lost-index-beside-surviving-parts.md) once the loss is accepted. Reads then [state a gap](accepted-loss-returns-after-resend.md).

**Test.** `TestDamagedColdObjectIsRestoredFromTheVersionsOfItsBucket`. `TestDamagedObjectIsRepaired` has no versions, and is expected to fail.
