# Resent spans

**Problem.** A gateway that batches again after a retry sends one span in two different batches. The Jaeger API and the web UI showed it
once, and `/api/v1/query` twice.

| Option | Decision |
|---|---|
| Deduplicate spans at ingest | Rejected. The copies reach different shards, so each of 400,000 spans a second would need a remote lookup. |
| Deduplicate in merges | Rejected. A merge would change the counts of a pinned snapshot. |
| Deduplicate in every query | Rejected. Each aggregate would ship identities instead of partial results, and rollups could not answer it. |
| **Deduplicate where the request names its traces** | Chosen. A user who looks at a trace compares it across APIs. Other queries count spans as received. |

The first version always read the identities and then ran the query, which doubled the round trips of a trace lookup. A listing of whole
records now reads them once. The filter applies before the choice of a copy, so a filter on `source` finds the span under either gateway.
