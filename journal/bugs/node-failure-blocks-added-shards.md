# A node that failed just before add-shards blocked the new shards, and backups

Status: fixed

**Found by** an independent model tester.

**Symptom.** If the nodes had ever restarted, each new shard with the failed node among its first members never got a leader.
`admin backup` and `admin compact` failed with 503 until that node returned.

**Cause.** After the first boot, every new replica waited for the reports of the other voters, because an old disk can have forgotten
that the replica existed. Without a leader, nobody could replace the missing voter.

**Fix.** Once a node has registered, its catalog is no older than its process. No earlier boot can have had a shard that this catalog
lacks, so such a replica does not wait, as in the first boot. A node that also restarts between `add-shards` and the creation of its
replica still waits, which takes a second fault.

**Cost.** None known; not measured.

**Test.** `TestGroupThatIsNewerThanTheBootNeedsNoMissingVoter`.
