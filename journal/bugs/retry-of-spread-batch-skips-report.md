# The retry of a spread batch was acknowledged before its report

Status: fixed

**Found by** an independent model tester.

**Symptom.** A retry on another node was a `duplicate` at once, and a snapshot had the gateway's next batch without it.

**Cause.** The home shard found the batch by a lookup, and then waited for the report of a shard that it did not lead.

**Fix.** The leader that has the batch passes the fence before it answers a lookup. Any duplicate counts as spread while its shard has a spread batch of the tenant
beyond the newest epoch.

**Cost.** The answer to such a retry waits for its shard's report. The lookup between shards has the new field `Tenant`.

**Test.** `TestEveryAcknowledgementOfASpreadBatchPassesTheFence`.
