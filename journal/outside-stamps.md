# The bucket as a witness of old disks

**Problem.** A disk that is restored from a copy is recognized only by a node that has seen its later state. If those are down or restored too, two old disks of five, or one beside a node that
is declared lost, dropped acknowledged batches without a statement.

| Question | Choice | Rejected |
|---|---|---|
| When is a stamp written? | Every 2 s while some member does not answer the node's polls | Always: the members are witnesses enough, and 100 nodes would write 4 million objects a day. Before each acknowledgement: a bucket outage would stop ingest. |
| When is it read? | At a start that the stamp in `/dev/shm` does not cover, for at most 2 s, and then in the background until a read has succeeded after `retry_timeout` | Once: an outage or a stale 404 [lost batches](bugs/unread-stamp-is-overwritten.md). Blocking until it succeeds: every reboot during a bucket outage would wait. |
| What holds until then? | The disk counts as old, but only beside a lost one, and the node writes no stamp before its replicas have rejoined. | Counting it as old everywhere: four of five voters could not restart during a bucket outage. |
| What follows a mismatch? | The replicas tell the other voters, who count them as forgetful and so wait for more reports. | Discarding the disk, as after a peer's stamp. A cluster that starts from copies of all directories would discard itself. |
| What if lost and old disks together are a quorum? | The group waits for `admin recover`, which states the gap. | Refusing only `declare-lost`: a replacement under the same name ends the wait too. |

A stamp that was never written only leaves the earlier behaviour. A false mismatch, as after a trial on copies that has used the same bucket, only makes a node wait for more voters. The old stamp stays until all
replicas have rejoined, or a second restart would erase the evidence.

With real processes and the default simulator, five nodes with two old disks answered 503 until the third voter returned, and then had all 20 batches. With three nodes, `declare-lost` was refused, and `admin recover` stated the gap.
