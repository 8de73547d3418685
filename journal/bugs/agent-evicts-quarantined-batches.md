# The agent deleted quarantined batches to make room

Status: fixed

**Found by** an independent model tester.

**Symptom.** A batch that the agent had acknowledged and the store had rejected was deleted once pending batches needed its space.

**Cause.** A deliberate choice of [the spool](../agent-spool.md), so that a permanent rejection could never block valid records.

**Fix.** Quarantined files count against the limit, and a full spool refuses new requests with 429 until an operator removes them. Cost: a
rejection that nobody attends to stops the signal in the end. The agent now applies the tenant's attribute limits itself, which leaves
retention and `max_series` as causes.

**Test.** `TestRejectedBatchesAreKeptUntilAnOperatorRemovesThem`.
