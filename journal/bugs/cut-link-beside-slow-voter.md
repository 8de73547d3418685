# A shard kept a leader that readers could not reach

Status: fixed

**Found by** a reading of the documents (`cut_link_gives_503`).

**Symptom.** If a link was cut while the third zone had the catalog's leader, and a shard's only voter there was slow, reads of that shard's new rows could get 503.

**Cause.** The degraded end handed its shards only to healthy voters, which it did not reach. It accepted a slow successor only if it had lost the catalog.

**Fix.** A leader with unreachable peers also accepts a slow successor that reaches all nodes. That one then hands over to a healthy voter. Accepting any
slow successor was rejected, because two nodes behind the same cut would hand the shard back and forth.

**Cost.** Two transfers instead of none, and two more calls a second to each peer while a link is cut. A node of 0.5.0 is never such a successor.

**Test.** `TestShardLeaderWithCutLinksHandsOverThroughASlowNode`, seen to fail. It asserts the handover, not the reads.
