# A VM that is reverted with its memory can lose batches

Status: limit

**Found by** a model, in a review of the documents.

**Symptom.** A and B acknowledge a batch while C is cut off. A goes down, and B resumes from an earlier snapshot of its memory and disk. B and C elect a leader without the batch.

**Cause.** The process never restarts, so it neither rejoins nor reads its [outside stamp](../outside-stamps.md).

**Why no fix was made.** The snapshot can be taken between any check and the vote that follows it. B and C then hold exactly the bytes of a run in which A has failed before the batch, and in which they must elect a leader.
Only a witness that takes part in both the acknowledgement and the vote can tell the runs apart:

| Option | Decision |
|---|---|
| B's stamp on a third node before each acknowledgement | With three nodes that is C, so one down node would stop all writes. With five voters, three disks have the batch, but a majority can still be B and the two that lack it. |
| The bucket before each acknowledgement or vote | Its outage would stop ingest or elections, which the fault model forbids, and its reads can be stale. |
| A jump of the wall clock, or the hypervisor's generation ID | The guest learns of either only after it has resumed, if at all, and an election takes a second. It would narrow the case, and cannot be tested without a hypervisor. |

**Cost.** None: no fix was made.

**Test.** `TestVMThatIsRevertedWithItsMemoryLosesNoEntry` is expected to fail. It cannot copy memory, so it ends the rejoin of an old disk by hand.
