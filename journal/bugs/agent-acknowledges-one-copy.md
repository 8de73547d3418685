# The agent acknowledges one copy

Status: limit

**Found by** a model, in a review of the documents (`agent_acknowledges_one_copy`).

**Symptom.** The agent answers after an fsync on its own host. The loss of that disk loses what it has not delivered, and the store can still reject a record.

**Why no fix is possible.** The agent exists to accept batches while no node is reachable. No second machine can have the batch then, so it either acknowledges one copy or refuses.
A mode that refuses is the same as sending to the nodes directly, which gives the guarantee of two machines.

**What is done.** [The manual](../../docs/agent.md) states it, rejected batches stay as `.rejected` files, and the stream's sequence numbers and watermark keep coverage from passing undelivered batches.

**Cost.** None: no fix was made.

**Test.** None: a test could only show that the spool is on one disk.
