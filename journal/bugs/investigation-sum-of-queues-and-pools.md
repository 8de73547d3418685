# Queues and pools were compared as their sum

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A backlog grew to 30,000 beside 50,000 constant dead letters, with `no_anomaly`. A pool was compared with the limit of another database, JVM memory pool or process.
- **Cause.** Rollups kept no label of a queue, nor `db_name` or `id`, and only the resources of containers were paired with their own limits.
- **Fix.** Rollups keep those labels, [except `id`](investigation-memory-pools-share-a-limit.md), from `Version060`, and pools are paired like containers. That also dates their lowered limit to its first point, instead of a minute later.
- **Test.** `TestEachQueueAndPoolIsComparedWithItself`, `TestAPoolIsComparedWithTheLimitOfItsProcess` and `TestUpgradeAddsTheLabelsOfQueuesAndPools`, seen failing.
- **Cost.** More series in rollups, up to their limit. Those of 0.5.0 with such a label are rebuilt at their first read. A new pod whose smaller pool is full from its start is a cause.
