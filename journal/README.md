# Design journal

One entry per decision, with the options, their numbers and the failures. Entries describe the code of their day.
[Status](status.md) has the state of the work on 0.7.0.

## Log, catalog and durability

- [Combining watermarks with a versioned manifest](epochs-and-manifests.md) ([partly superseded](pins.md))
- [One write-ahead log for all groups](write-ahead-log.md)
- [Keeping the catalog small for 13 months](catalog-size.md)
- [Reaching the current catalog leader](catalog-reachability.md)
- [Election timeouts](election-timeouts.md)
- [Lost and old disks](lost-and-old-disks.md) ([partly superseded](restart-without-timeouts.md))
- [Restart without timeouts](restart-without-timeouts.md) ([partly superseded](restart-after-a-slow-exit.md))
- [Restart after a slow exit](restart-after-a-slow-exit.md) ([partly superseded](remaining-limits.md))
- [Limits that were losses or wrong answers](remaining-limits.md)
- [Restart time](restart-time.md)
- [The Raft loop has its own goroutine again](raft-loop-goroutine.md)
- [Read leases](read-leases.md)
- [Retention under wrong clocks and wrong settings](retention-safety.md)
- [One clock for the cluster](cluster-clock.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Leaving a machine that has vanished](silent-machines.md)
- [When the client retries, and where](client-retries.md)
- [100 nodes on one machine](hundred-nodes.md)
- [Five voters](five-voters.md)
- [A reboot during a zone outage](reboot-during-a-zone-outage.md)
- [Recovering a group without a majority](quorum-recovery.md)
- [The bucket as a witness of old disks](outside-stamps.md)
- [Writes before a restore](restore-gate.md)
- [Adding shards to a running cluster](adding-shards.md)
- [Only the previous release rolls](one-roll.md)
- [Header-only followers](header-only-followers.md)

## Adoption

- [Redaction, and the erasure of derived data](redaction.md)
- [Masking by structure](masking-by-structure.md)
- [A redaction rule on leaders that lack the catalog](redaction-fence.md)
- [Loki's push API](loki-push.md)
- [The Helm chart](kubernetes.md)
- [Sign-in, audit and certificates](identity-and-audit.md)
- [Erasure of stored values](erasure.md)
- [Erasures without tracing](erasures-without-tracing.md)

## Ingest and coverage

- [Deduplication](deduplication.md) ([partly superseded](equal-payloads.md))
- [One decision for resends](resends.md)
- [Equal payloads and batch IDs of different senders](equal-payloads.md)
- [Resent spans](resent-spans.md)
- [Watermarks and the stream table](watermarks.md) ([partly superseded](origin-progress.md))
- [Window coverage at full scale](window-coverage.md) ([partly superseded](origin-progress.md))
- [Progress by origin](origin-progress.md) ([partly superseded](sparse-and-silent-origins.md))
- [Sparse and silent origins](sparse-and-silent-origins.md) ([partly superseded](remaining-limits.md))
- [The prefix of a spread sender](spread-prefix.md)
- [The cost of coverage](coverage-cost.md)
- [Investigations under pod churn](pod-churn.md)
- [The agent's spool](agent-spool.md) ([partly superseded](agent-batch-ids.md))
- [The agent: batch IDs and clocks](agent-batch-ids.md)
- [Input as senders and people write it](tolerant-inputs.md)
- [Limiting active series](series-limit.md)
- [Decoding OTLP into columns](columnar-decoding.md)
- [Ingest CPU](ingest-cpu.md)
- [The CPU time per record in a cluster](record-cpu.md)
- [The CPU cost of replication](replication-cost.md)
- [Serving ingest requests](ingest-serving.md) ([superseded](standard-http-server.md))
- [Serving OTLP/gRPC with net/http](grpc-transport.md) ([partly superseded](standard-http-server.md))
- [Back to net/http, without the re-execution](standard-http-server.md)
- [Admission](admission.md) ([partly superseded](admission-controller.md))
- [One admission controller per node](admission-controller.md)
- [The cost of ingest at full load](full-load-ingest.md)
- [Group commit for periodic senders](group-commit.md)
- [Bounds instead of successors](coverage-bounds.md)
- [Catching up is no burst](catch-up.md)
- [Gradual backpressure](gradual-backpressure.md)
- [The memory of a refused burst](refused-burst-memory.md)
- [Encoding rows once](encode-once.md)
- [Only a batch's identity decides `duplicate`](identity-decides-duplicates.md)
- [The oldest batch first](oldest-batch-first.md)
- [Fewer requests, and stock senders at their leader](fewer-requests.md)
- [The remaining cost of ingest in 0.7.0](ingest-cpu-0.7.0.md)

## Slow and missing machines

- [Slow nodes and cut links](slow-nodes.md)
- [Slow and stalled disks](slow-disks.md)
- [Placing by load and capacity](weighted-placement.md) ([superseded](one-load-signal.md))
- [One load signal](one-load-signal.md)
- [A slow node forwards its investigations](forwarding-from-slow-nodes.md)
- [A zone outage at full size](zone-outage-at-full-size.md)
- [Recovering from a zone outage and a restart at full size](recovering-at-full-size.md)

## Parts and tiers

- [The layout of a part](part-layout.md)
- [The CPU time of flush and merge](part-cpu.md)
- [Storing log bodies](log-body-storage.md)
- [Stateless log templates](log-templates.md)
- [Merging across shards in one rewrite](cross-shard-merge.md)
- [Who decides what the mover does](mover-planning.md)
- [Pins that neither run out nor fill disks](pins.md)
- [Reading and backing up through an eventually consistent store](object-store-client.md)
- [Verifying files after a restart, and scrubbing objects](start-verification-and-scrubbing.md) ([partly superseded](remaining-limits.md))
- [Noticing a bucket that does not work](object-store-probes.md)
- [Every merged part is written through to the bucket](write-through.md)
- [Restore to one consistent point](restore-points.md)
- [Blocks divided by time and by metric name](divided-blocks.md)
- [Retention per signal, and stored bytes per service](retention-per-signal.md)
- [Unlisted objects](unlisted-objects.md)
- [Two files for a flush, and one download for an object](fewer-copies-and-downloads.md)

## Queries

- [The query engine](query-engine.md) ([partly superseded](aggregate-indexes.md))
- [Follow-up questions](follow-up-questions.md)
- [Aggregates with their own windows](aggregate-indexes.md)
- [Reading a few rows of a block](selective-decoding.md)
- [Scans of one service](service-scans.md)
- [Finding the series of a metric](series-index.md)
- [Regular expressions on log bodies](regular-expressions.md)
- [PromQL: repeatable results and speed](promql-evaluation.md)
- [Executing LogQL and trace search](logql-execution.md)
- [The reads that follow an investigation](follow-up-reads.md)
- [Finding an ID in 13 months](lookup-index.md)
- [Exporting records](export-slices.md)
- [The web UI for on-call use](web-ui.md)
- [Distinct series stay apart, and redundant Prometheus servers count once](distinct-and-redundant-series.md)
- [Plans in steps of time](plans-in-steps.md)
- [Merging metrics by hour and by day](series-merges.md)
- [Short IDs, attribute values and LogQL's labels](short-ids.md)
- [Reusing the work of PromQL](promql-result-cache.md)

## Investigations

- [A symptom-first engine](symptom-first.md) ([partly superseded](weak-evidence.md))
- [Weak faults and chance causes](weak-evidence.md)
- [Symptoms in metrics, and ranking without traces](metric-symptoms.md)
- [One package for the telemetry conventions](conventions.md)
- [Rollups as a materialized view with owners](rollups.md)
- [Rollups through restarts, backfills and the loss of a machine](rollup-recovery.md)
- [Raw reads that follow the incidents](shared-raw-reads.md) ([partly superseded](investigation-cost.md))
- [The CPU cost of unshared investigations](investigation-cost.md) ([partly superseded](symptom-index.md))
- [The symptom index](symptom-index.md) ([superseded](standing-analysis.md))
- [Faults that were missed or merged](missed-faults.md)
- [The investigation method](investigation-method.md) ([superseded](symptom-first.md))
- [False causes in large fleets and short windows](false-causes.md) ([superseded](symptom-first.md))
- [Accuracy on an independent generator](holdout-accuracy.md) ([superseded](symptom-first.md))
- [What a summary holds](summaries.md) ([superseded](rollups.md))
- [Getting summaries to their home nodes at 4,000 services](incremental-summaries.md) ([superseded](rollups.md))
- [Reducing each window's metrics once](metric-windows.md) ([superseded](rollups.md))
- [200 investigations at once](investigation-latency.md) ([superseded](shared-raw-reads.md))
- [The critical path of one investigation](investigation-critical-path.md) ([superseded](shared-raw-reads.md))
- [Investigations in a fleet of 4,000 services](investigation-scale.md) ([superseded](rollups.md))
- [One scan with measured noise detects every family of symptoms](investigation-scan.md)
- [Causes are chosen by competing hypotheses](competing-hypotheses.md)
- [Rollups survive a zone](rollups-survive-a-zone.md)
- [Overloaded investigations](investigation-overload.md) ([superseded](search-turns.md))
- [`no_anomaly` rests on a measurement](measured-no-anomaly.md)
- [Changes are found through the log templates, and weighed as triggers](change-triggers.md)
- [How triggers were scored on unseen cases](held-out-triggers.md)
- [False causes in healthy fleets](investigation-false-causes.md)
- [The misses on public recordings, and the last vetoes](recorded-misses.md)
- [Sharing the explanation of an incident](shared-explanations.md)
- [Shared faults, and the telemetry of the blamed component](shared-faults-and-components.md)
- [Sources of load, business failures and the chain](sources-of-load.md)
- [The round trips of an investigation, and the nodes that they wait for](investigation-round-trips.md)
- [One analysis for all requests](standing-analysis.md)
- [Where the record of the standing analysis lives](analysis-publication.md)
- [Ticks that continue a search](continued-ticks.md)
- [One round trip for a request](one-round-trip.md)
- [One cause, and a few witnesses, for a wide outage](wide-outages.md)
- [The first seconds of a fault, its onset and end, and quiet fleets](young-episodes.md)
- [Small segments in large fleets](small-segments.md)
- [The two commits of an investigation](request-commits.md)
- [No investigation waits for the slowest node](slow-nodes-in-investigations.md)
- [Only expensive searches are limited, and by the queues of the workers](search-turns.md)
- [Searches for a named symptom](named-symptoms.md)
- [Partials before the cut](partials-before-the-cut.md)
- [A returning node repairs first](repair-before-serving.md)

## Alerts and incidents

- [Rule evaluation](rule-evaluation.md)
- [Incidents](incidents.md)
- [Episodes of incidents](incident-episodes.md)
- [Alerts without a replay](alerts-without-replay.md)

## Tests and measurements

- [The baseline commit](baseline.md)
- [A load generator whose signals agree, at any scale](load-generator.md)
- [The fault suite](fault-suite.md)
- [Faults on separate machines](faults-on-separate-machines.md)
- [Independent promise check](independent-promise-check.md)
- [Carrying the full load](full-load.md) ([superseded](unshared-requests.md))
- [Measurements of release 0.2.0](measurements-0.2.0.md) ([partly superseded](unshared-requests.md))
- [Measurements of release 0.3.0](measurements-0.3.0.md)
- [Measuring accuracy on a live fleet](live-fleet.md)
- [Unshared requests at full load](unshared-requests.md) ([superseded](sustained-full-load.md))
- [Sustaining the full load](sustained-full-load.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Evaluating investigations](accuracy-evaluation.md)
- [Independent check for 0.5.0](independent-check-for-0.5.0.md)
- [Faults at the full load](faults-at-full-load.md)
- [Clusters in virtual time](virtual-time.md)
- [A benchmark that shows where an investigation's time goes, on a bad day too](investigation-benchmark.md)
- [The full-size runs of 0.7.0](full-size-runs.md)
- [Breaking header-only followers and projections](breaking-header-only-followers-and-projections.md)
- [Independent check of the redesigns for 0.7.0](independent-check-for-0.7.0.md)
- [The accuracy of 0.7.0 against 0.6.0](accuracy-of-0.7.0.md)

## Bugs

- [The promises that 0.4.0 weakened](weakened-promises.md)
- [Tests that had been loosened](loosened-tests.md)
- [Where the documents promised less than the brief](promises-and-documents.md)

[The bug index](bugs/README.md) lists one file for each bug, with its status, symptom, cause, fix and test.
