# The young generation of a healthy JVM was a cause

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A full survivor space, or Eden just before its collection, exhausted a resource at 0.98.
- **Cause.** Each pool was compared with its own maximum: by Micrometer's `id` since [an earlier fix](investigation-sum-of-queues-and-pools.md), and by `pool` or `jvm.memory.pool.name` in 0.5.0 too.
- **Fix.** The label `id` is [no longer kept](investigation-memory-pools-share-a-limit.md). A pool that is named Eden, survivor or nursery is no use of a limit.
- **Failed attempt.** The word "young" also hid a heap that the young generation of ZGC fills, as an independent model tester found.
- **Test.** `TestEachQueueAndPoolIsComparedWithItself`, seen failing.
- **Cost.** None.
