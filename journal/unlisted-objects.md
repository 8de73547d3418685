# Unlisted objects

**Problem.** Only the catalog's garbage list deleted objects. A restore dropped the earlier cluster's garbage list and its uploads after the restore point, and an
upload that ended after its reservation was deleted was in no list. `TestColdTierOnSeaweedFS` had been changed to subtract those objects. They outlive
retention and erasure.

The difficulty is ownership: a key has a copy ID but no cluster, and several clusters can share a prefix.

| Option | Verdict |
|---|---|
| Back up the garbage list | It misses the uploads after the backup, and the late ones. |
| Delete unknown IDs in the ranges that this cluster and its predecessors have issued | Each registration skips up to 2^40 IDs, so a predecessor's range after its last backup is unknown. The gaps also hold the objects of a history that a rollback has abandoned, and clusters of 0.2.0 number from their wall time. |
| The cluster ID as metadata of each object | One request for each candidate, and nothing for objects up to 0.4.0 |
| **List all, and delete what nothing lists, if no other cluster has a marker or a backup** | Chosen. It needs no state, and covers old leaks. Unrelated clusters on one prefix kept the leak, until the catalog [recorded the IDs that it issues](bugs/unlisted-objects-on-shared-prefix.md). |

| Hazard | Order that prevents it |
|---|---|
| An object is being written | The listing precedes a sync of the catalog, and an object is reserved before it is written. |
| Its entry moves into a manifest file | The catalog is read before and after the list of manifest files. An unreadable file keeps all objects with lower IDs. |
| Another cluster has just begun | Its marker precedes its first object. The markers are listed after `WaitForCurrentListings`. |
| A restore is running | The imported clusters are read first, and the source's backups exist until the restore has finished. |
| The earlier cluster resumes | A backup must succeed first, which it does not while both run. The periodic sweep also waits for the grace period that a restore starts, 7 days. |
| The data directories were rolled back | That backup copies the abandoned one, whose objects stay until they expire. |

A sweep costs one request for 1,000 objects, and one for each manifest file.
