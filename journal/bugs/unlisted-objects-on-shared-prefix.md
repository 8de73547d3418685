# Unlisted objects stayed for ever on a shared prefix

Status: fixed

**Found by** the developers, as a known issue (`unlisted_objects_on_shared_prefix`).

**Symptom.** While an unrelated cluster used the prefix, the leftovers of restores and late uploads outlived retention.

**Cause.** The key of an object names no cluster.

**Fix.** The catalog records the ranges of copy IDs that it issues, and a backup passes them on with a margin of a million for the reservations after it.
The sweep deletes an unlisted object in those ranges unless a related cluster exists. Cluster IDs in keys would need two key formats for 13 months.

**Limit.** Objects from before 0.6.0, and those of a restored cluster after a node's restart that followed its last backup, cannot be attributed. The sweep says so, and
an erasure still waits instead of ending `complete`.

**Cost.** From cluster version 6, the catalog and its backups have up to 4,096 earlier ranges of copy IDs.

**Test.** `TestSweepOnASharedPrefixDeletesTheObjectsOfItsClusterAndPredecessor`.
