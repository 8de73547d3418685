# No alert fired for two failures that remove a node's metrics

Status: fixed

Found by an independent model tester, with a real Prometheus.

**Symptom.** For 7 minutes, no alert was pending for a node whose keys file was empty and that refused every request, nor for a planner without
`object_store.url`, which stopped all cold moves and backups.

**Cause.** The first node refused the scrape too, and the second has no `epochstore_object_store_up`. The rules tested only values.

**Fix.** `EpochstoreScrapeFailing` fires for a failing target in the job of any node. `EpochstoreObjectStoreUnset` fires for a node without that
gauge if another has it, or if there is cold data, which is the rule of `admin status`.

**Not changed.** `/ready` stays 200 with an empty keys file. Its refusals are retryable, and a copy empties the file of every node for a moment.

**Cost.** Each cluster needs a scrape job of its own. A node that is down, or removed but still a target, fires the first alert too.

**Test.** `TestAlertsFireWhileTheirConditionsHold`.
