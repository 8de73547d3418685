# The retry of a stored first heartbeat got 400

Status: fixed

Found by a model developer who read the code. Release 0.3.0 stores an empty batch with sequence 1 and no source. Its
retry after the upgrade got 400, so the sender reused sequence 1 and got 409.

**Cause.** The receiving node refused such a batch before deduplication.

**Fix.** The leader refuses it, and only if it is no duplicate.

**Test.** `TestRetriesOfBatchesThatRelease030Stored`.
