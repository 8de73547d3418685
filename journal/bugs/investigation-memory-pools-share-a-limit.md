# Micrometer's memory pools share one limit

Status: open

- **Found by** an independent model tester (`investigation_memory_pools_share_a_limit`). 0.5.0 has it too.
- **Symptom.** Metaspace, which has no limit, grows past that of the code cache and is a cause. A series of the compressed class space, whose limit is 1 GiB, prevents it.
- **Cause.** Rollups keep the label `area`, but not `id`.
- **Failed attempt.** With `id`, [the young generation](investigation-young-generation.md) and a full segment of the code cache were causes, and a connection pool whose `id` changes at each start lost its baseline. That was undone.
- **Test.** `TestKnownBugMicrometersMemoryPoolsShareALimit` is the expected failure.
