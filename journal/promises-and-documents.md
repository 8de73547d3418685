# Where the documents promised less than the design, or contradicted each other

A model compared the documents of 0.3.0 with the project's requirements and with each other, and found 33 differences. Another
compared each with the documents, the journal and the tests of 0.4.0. *Inherent* means that no implementation can do better, or
that the difference is one of wording. *Open* means that a better one is possible.

## Less than the requirements

| | Difference in 0.3.0 | Outcome |
|---|---|---|
| E1 | A snapshot should hold all that a source sent up to its watermark, and nothing beyond. Its prefix is by batch sequence. | Inherent. The sequence is the position up to which a snapshot is exact. A cut by event time would hide acknowledged records, and a record behind a watermark can only be stored or lost. It is counted, and [now a gap](bugs/first-late-record-is-no-gap.md). |
| E2 | Batches of gateways and of senders without a source have no prefix of their own source. | [Fixed](bugs/retry-routed-to-another-shard.md) for a named source with batch IDs. Others have the order of their acknowledgements, [now also at their start](bugs/first-spread-batches-lose-prefix.md). Inherent for concurrent batches without numbers, which have no order. |
| E3 | A process that joined a running agent could be only 10 s late, not 40. | [Fixed](bugs/late-process-behind-agent.md). |
| E4 | Without watermarks, completeness has lateness bounds, and a backfill is covered at once. | The bounds are inherent, since silence looks like delay. [First records](bugs/first-logs-of-known-instance.md) and [refusals](bugs/refused-upload-completes-windows.md) are fixed. Open: [`recording_is_complete_at_once`](bugs/recording-is-complete-at-once.md). |
| E5 | Origins are forgotten after 2 idle minutes above 200,000 of them. | Inherent in a bounded table; investigations state it, and [no longer for replaced origins](bugs/replaced-origins-are-reported-as-forgotten.md). The limits are unchanged. |
| E6 | The agent acknowledges with one copy. | Inherent: it exists to accept data while the cluster is unreachable. The README states it beside the promise. |
| E7 | The agent deleted acknowledged batches that the store had rejected. | [Fixed](bugs/agent-evicts-quarantined-batches.md). |
| E8 | Unnoticed corruption and one lost machine lose a part. A VM that is reverted with its memory can lose batches. | Open: [`undetected_corruption_and_lost_node`](bugs/undetected-corruption-and-lost-node.md). The status now [reports unverified files](bugs/unverified-files-not-reported.md). The second is open too; [a third node's stamp for each acknowledgement](restart-without-timeouts.md) was not built. |
| E9 | If a machine reboots while another is gone, groups wait for an operator. Three nodes do not repair themselves. | Open: the rebooted disk can be an old copy, and [the protocols that could tell](restart-without-timeouts.md) were not built. Every interface now [names the node](bugs/errors-hide-the-awaited-voter.md), and an empty replacement ends the wait. Three replicas need three machines. |
| E10 | Batch IDs are per source, a span in two batches counts twice, and a restore forgets IDs. | The scope is inherent: senders' IDs collide. [Open](bugs/duplicates-without-identity.md): `rebatched_span_counts_twice`, and retries after a restore. |
| E11 | A pinned read can get 503 or 429. | Inherent: it is refused instead of answered in part. The refusal is now [prompt](bugs/read-hangs-with-both-copies-cut-off.md). |
| E12 | An upgrade or an operator can end a lease. | Other bytes under one ID are [fixed](bugs/changed-rules-under-old-snapshots.md). The 410 is open, as the price of not keeping wrong rules. An operator's release is intended. |
| E13 | Identical bytes assume one version and one CPU architecture. | The version is [fixed](bugs/changed-rules-under-old-snapshots.md). The architecture is open: Go can fuse a multiplication and an addition on arm64. The 224 results of the engine's tests were byte-identical with and without that (`GOAMD64=v3` and `v1`), but no arm64 machine was compared. |
| E14 | One shard that is cut off withholds all new data of a tenant with spread batches. | Open. Data is delayed, never shown in part. [A second cut](spread-prefix.md) was not built. |
| E15 | A lasting burst becomes the normal load. Each side of a partition admits the whole rate. | [Fixed](bugs/burst-at-restart-is-not-limited.md) where the burst delays other tenants. [So is](bugs/partition-multiplies-tenant-rate.md) the partition. |
| E16 | Below 6 GiB a node can exceed its budget, and 12% is uncounted. | Partly fixed: [merges](bugs/merge-of-large-records-exceeds-memory.md), [series](bugs/long-series-exceed-memory-budget.md), [RPC buffers](bugs/rpc-buffers-are-unreserved.md) and [connections](bugs/connections-exceed-memory-budget.md). Open for the caches of parsed series and the smallest merge. |
| E17 | A pin keeps rows, not file versions. | Inherent in keeping disks from filling under long pins. The results are identical (`TestPinnedReadsOutlastMergedParts`). |
| E18 | Data leaves a tier early under disk pressure, or late. Two lost replicas of a group leave only the cold tier. | Inherent: the alternatives are a full disk and a rewrite for each record. Two losses are beyond the requirement of one. |
| E19 | Some investigations are wrong. | Open. Many [kinds](README.md#bugs) are fixed, and the score on public recordings is about the same. Some causes [cannot be distinguished](bugs/investigation-indistinguishable-causes.md). The live fleet was not measured for this review. |
| E20 | 200 investigations at once miss the target of 1 s, and large scopes are examined in part. | The [hidden faults](bugs/investigation-large-fleet-no-anomaly.md) are fixed, and `gaps` states the remaining limits. The latency is open. |
| E21 | Full load is one synthetic run of 43 minutes. | Open. The figures name their commit, and were not measured again. |

## Contradictions

| | Contradiction in 0.3.0 | Outcome |
|---|---|---|
| E22 | Cold reads get 503 after 3 s, or outlast a client's timeout. | The hang is [fixed](bugs/cold-reads-hang-in-an-outage.md), and the pages agree. The 3 s are not kept: it takes up to 9 s, because a store can be slow without being down. |
| E23 | An exact retry never duplicates, but some without an ID do. | [Inherent](bugs/duplicates-without-identity.md) without an ID, and listed as `retry_without_identity_is_stored_twice`. The resend of a quarantined batch is a new batch by intent. |
| E24 | Crashes only delay, but a restart of all nodes at full load did not recover. | [Open](bugs/restart-of-all-nodes-under-load.md): it does not repeat on a small cluster. |
| E25 | Each object is verified every 720 hours, but the scrub covered 21 TB. | [Fixed](bugs/object-scrub-skips-objects.md). Open: [`damaged_object_has_no_other_copy`](bugs/damaged-object-has-no-other-copy.md). |
| E26 | A wrong clock only delays, but most clocks ahead made retention run 10% fast. | [Fixed](bugs/fast-clocks-delete-early.md). Inherent: with most clocks wrong, the store has no other time by which to judge or date a new record. |
| E27 | Overload is a 429 that stores nothing, or a 503 with an unknown outcome. | Both are true of one attempt, and the page on overload now says when each applies. A client's 429 can follow an attempt that timed out. |
| E28 | A reused batch ID gets 409, or is stored. | The page of statuses now has the condition. [Inherent](equal-payloads.md) without a source; the 10 minutes are unchanged. Nothing is lost or doubled. |
| E29 | A batch is stored whole, or only its valid records are. | The glossary was wrong: OTLP's partial success and remote write's 400 both keep the valid records. |
| E30 | A window is complete after 2 minutes, but gains no metric that is 15 minutes late. | Both hold: an origin that never pauses is [awaited](bugs/continuous-origin-becomes-idle.md), and its window is not complete meanwhile. Beyond the bounds: `first_late_record_is_no_gap`. |
| E31 | `no_anomaly` needs a complete window, but the default one omits the last 2 minutes. | Inherent: those minutes cannot be complete yet. The result states its window, and newer data is still searched for harm. |
| E32 | Exports return records as sent, but attribute order and zero IDs are lost. | OTLP gives neither a meaning. The conventions now point to what is stored. Lost [unknown fields](bugs/connector-small-cases-otlp.md) are fixed. |
| E33 | Copies go to different zones, or only if possible. | The help text was wrong for a cluster with one zone. [Rebalancing](bugs/rebalancing-skips-second-zone.md) now uses a second one. |
