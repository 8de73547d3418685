# A damaged cold object cannot be repaired (open)

**Found by** a model, in a review of the documents.

**Symptom.** An object that the bucket has corrupted or lost makes the reads of its part fail.

**Cause.** The object is the only copy of its rows, so nothing in the cluster can rebuild it.

**Fix.** None is possible without a second bucket or a second copy of the cold tier, which the bucket's versioning and replication already
offer. Reads fail instead of omitting the rows, and the scrub reports the object.

**Test.** `TestDamagedObjectIsRepaired`, expected to fail.
