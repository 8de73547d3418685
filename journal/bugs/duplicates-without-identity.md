# Duplicates that the store cannot recognize

Status: limit

The first two remain. Reading the documents against the README's "never" showed them. `TestKnownBugsOfDeduplication` has
them as expected failures.

**A retry without any identity** (`retry_without_identity_is_stored_twice`). A sender without an ID repeats a log line without a time, or two replicas each send
it once. The two cases can have the same bytes, headers and connection, since a gateway relays both. Any rule that
stores the first once loses a record of the second, so no fix is possible. `X-Batch-Id` or the agent avoids it.

**A span in two different batches** counts twice, except where a query names its trace. That is no exact retry.
[Three designs](../resent-spans.md) were rejected on paper, and none was built.

**A reused `X-Batch-Id` with another payload** is stored if the sender names no source, or after 10 minutes. Nothing is
lost or doubled. Two anonymous senders can use the same IDs, so a 409 [lost batches](../equal-payloads.md).
[The manual](../../docs/protocols.md#statuses) had promised 409 for every reuse, and now states the condition.

**After a restore**, [some retries](retry-after-restore-is-stored-twice.md) were stored again. That is fixed.
