# Bugs

Generated by `go test ./test/project -update` from the title and the status line of each file.

## Open

- [A crash, a lost disk or a long outage loses audit records](audit-loses-records.md)
- [A canceled erasure makes later ones of other rules incomplete](canceled-erasure-makes-others-incomplete.md)
- [An alert that outlasted its inhibition does not page in a catch-up](catch-up-loses-page-after-inhibition.md)
- [Coverage that lacks the evidence to decide](coverage-without-evidence.md)
- [Recorded samples stay low after their data has arrived](incomplete-samples-stay-low.md)
- [An instant query omits a lone sample that a range query shows](instant-query-omits-lone-sample.md)
- [Wrong answers in `bench investigations`](investigation-benchmark-wrong-answers.md)
- [The deletion of idle queues is a cause](investigation-changed-set-of-queues.md)
- [Some nodes are blamed if all new pods exhaust their CPU](investigation-cpu-of-new-pods.md)
- [A drained host is blamed if the others drop spans](investigation-drain-beside-dropped-spans.md)
- [Causes and doubts in large healthy fleets](investigation-drift-in-large-fleet.md)
- [A moderate step of the latency fades as it lasts](investigation-lasting-latency-step.md)
- [Micrometer's memory pools share one limit](investigation-memory-pools-share-a-limit.md)
- [A costlier customer and some declines are missed](investigation-misses-customers-and-declines.md)
- [One stuck queue is missed beside many or bursty ones](investigation-one-of-several-queues.md)
- [A partial loss that only metrics show](investigation-partial-loss-in-metrics.md)
- [A release that stops calling a service is missed](investigation-release-drops-calls.md)
- [Exhausted connections in some metrics give `no_anomaly`](investigation-unknown-connection-metrics.md)
- [More requests for investigations gave fewer answers](investigations-collapse-under-overload.md)
- [`irate` spikes when a process replaces another within one export interval](irate-spikes-at-short-overlap.md)
- [A large Loki push loses the link of a 16-digit trace ID](large-loki-push-loses-trace-link.md)
- [An erasure waits for the snapshots of expired parts](later-snapshot-delays-erasure.md)
- [Lines with one timestamp lose their order](logql-reorders-lines-of-one-time.md)
- [A pushed `unknown_service` label is replaced](logql-replaces-unknown-service.md)
- [A lost manifest file that had expired blocked every erasure](lost-expired-manifest-blocks-erasures.md)
- [A moved and then deleted recording rule leaves no stale marker](moved-and-deleted-rule-leaves-series.md)
- [A nested level overrides the numeric level of Pino](nested-level-overrides-pino.md)
- [A headerless batch moved a new numbered sender in mid-stream](new-sender-continues-unmarked-stream.md)
- [A succession of streams is one series only in some ranges](promql-labels-depend-on-range.md)
- [Three reads omitted or rounded data without a notice](reads-omit-silently.md)
- [A recorded series vanished between two evaluations without a warning](recorded-series-vanishes-between-evaluations.md)
- [A recreated rule group does not start while the bucket is down](recreated-rule-group-waits-for-bucket.md)
- [A restart of all nodes at full load did not recover (not reproduced)](restart-of-all-nodes-under-load.md)
- [Restarted replicas wait for a missing node (open)](restart-waits-for-missing-node.md)
- [Rollup files keep the cells of expired rows](rollups-outlive-retention.md)
- [Rule groups that record one metric name waited for each other](rule-groups-sharing-a-record-name-stall.md)
- [Rules evaluated expired ranges as empty](rules-ignore-expiry.md)
- [A running pod that has never delivered is not noticed](running-pod-without-records-is-unnoticed.md)
- [A log template keeps the first words of a value with a JSON escape](template-keeps-start-of-escaped-value.md)
- [A pattern masks the truncated sentences of incidents](truncation-masks-unmatched-text.md)
- [Two erasures divide a series between their masks](two-erasures-divide-series.md)
- [Some spellings keep a value](unusual-spelling-keeps-value.md)
- [A majority waits if one zone fails as another returns](zone-swap-stalls-majority.md)

## Limits

- [An accepted loss failed reads, and its return doubled resent rows](accepted-loss-returns-after-resend.md)
- [The agent acknowledges one copy](agent-acknowledges-one-copy.md)
- [A retry was stored twice after the agent's source changed](agent-retry-across-source-change.md)
- [A shard with a quorum refused writes for lack of its batch index](batch-index-blocks-writes.md)
- [Log bodies that a merge of 0.2.0 replaced (open)](bodies-replaced-by-0-2-0.md)
- [After a canceled erasure of an attribute, one by value kept the value in alerts](canceled-attribute-hides-match.md)
- [`--cards` misses a number that other digits adjoin](card-inside-longer-number-is-stored.md)
- [Open: an anonymous closure does not end a stream that 0.3.0 let declare watermarks](closure-without-watermark-misses-upgraded-stream.md)
- [A read of a damaged log entry discarded the node at once (open for a restart)](damaged-entry-discards-node.md)
- [A damaged cold object cannot be repaired](damaged-object-has-no-other-copy.md)
- [`declare-lost` beside an old disk loses batches](declare-lost-beside-old-disk.md)
- [The series of a former rule can keep a copy of an erased value](deleted-rule-keeps-unmatched-copy.md)
- [Duplicates that the store cannot recognize](duplicates-without-identity.md)
- [An erasure of many distinct values is incomplete](erasure-incomplete-above-256-values.md)
- [Records beyond the lateness bounds were no stated gap](first-late-record-is-no-gap.md)
- [A forgotten stream could not continue its sequence after the retention](forgotten-stream-loses-its-sequence.md)
- [A node with a frozen data directory cannot exit](frozen-data-directory-blocks-exit.md)
- [Completely full disks need an operator](full-disks-need-operator.md)
- [Windows were complete without the batches that a cut-off node refused](history-cut-off-node-completes-windows.md)
- [The change of a host without spans is the trigger of another host's fault](investigation-change-of-host-without-spans.md)
- [A finished rollout was the cause](investigation-draining-instances.md)
- [Causes that the data cannot distinguish](investigation-indistinguishable-causes.md)
- [An uppercase word of a message is its level](investigation-level-word-in-message.md)
- [Wrong answers of investigations that remain](investigation-open-findings.md)
- [A gauge such as `max_rps` is taken for the requests](investigation-qualified-rate-gauge.md)
- [Recorded faults with a wrong first cause](investigation-recorded-misses.md)
- [A recurring stop of the requests is no cause](investigation-recurring-stop.md)
- [`irate` of delta senders with different intervals was wrong](irate-of-senders-with-different-intervals.md)
- [The severity of a log's subject was its level](level-of-subject-is-log-level.md)
- [Listings merge series that a query separates](listing-merges-series.md)
- [An accepted loss of objects left resends and compactions failing](lost-index-beside-surviving-parts.md)
- [One lost batch index object refused every new stream](lost-index-refuses-new-streams.md)
- [Lost nodes acknowledge batches after a recovery](lost-nodes-acknowledge-after-recovery.md)
- [Pods that had moved to a late host were a loss of requests](move-to-late-host-is-a-cause.md)
- [A new agent wrote card numbers to its spool](new-agent-spools-unmasked-values.md)
- [Numbered batches of changing hosts need a source](numbered-batches-of-changing-hosts-need-a-source.md)
- [Each side of a partition admitted a tenant's whole rate](partition-multiplies-tenant-rate.md)
- [Small cases of the read APIs](read-api-small-cases.md)
- [A span in two different batches counts twice (open)](rebatched-span-counts-twice.md)
- [Open: a recording is complete at once](recording-is-complete-at-once.md)
- [The repeat of an erasure from before `finalize-upgrade` is complete with copies left](repeat-after-finalization-is-complete.md)
- [The repeat of an incomplete erasure was complete](repeat-of-incomplete-erasure-is-complete.md)
- [A damaged restored object stopped a stream](resends-damaged-restored-object.md)
- [A restore lacks the last minutes before the loss of all machines](restore-lacks-five-minutes.md)
- [A revoked token can recover a cluster that has no catalog](revoked-token-works-without-catalog.md)
- [A redaction rule masks the last words of an unrelated template](rule-masks-end-of-unrelated-template.md)
- [A rule on `up` of a service without metrics ran 2 minutes behind](rule-waits-for-metrics-never-sent.md)
- [A scale-down under falling demand stayed inconclusive](scale-down-under-falling-demand.md)
- [Numbered batches without a source blocked their sender](sequence-without-source-blocks-stream.md)
- [Slow clocks at `admin init` admit records past retention (open)](slow-clocks-at-creation-admit-old-records.md)
- [Slow nodes that stay in service delay the others](slow-nodes-that-stay-in-service.md)
- [A small stalled instance permits `no_anomaly`](small-stalled-instance-permits-no-anomaly.md)
- [One stale answer of the bucket lost a backup or its objects](stale-read-releases-abandoned-backup.md)
- [A failing host that stalled beside a new pod counted as recovered](stalled-failing-host-counts-as-recovered.md)
- [A node that stops without the catalog loses the text of audit records](stop-without-catalog-loses-audit-text.md)
- [A log template kept some words of a masked value](template-keeps-words-of-value.md)
- [A pair of servers with the label `replica` counts twice](thanos-replica-counts-twice.md)
- [Two old disks beside a down voter lose batches](two-old-disks-beside-down-voter.md)
- [An erased value was masked inside the values of other people](value-is-masked-inside-another.md)
- [Values stay in senders' names, hashes, rollups and outside copies](values-that-masks-cannot-reach.md)
- [A VM that is reverted with its memory can lose batches](vm-reverted-with-memory.md)
- [A warm part is unreadable while its node and the bucket are down](warm-part-unreadable.md)

## Fixed

- [A restore could select the backup of an abandoned attempt at a new cluster](abandoned-attempt-is-restored.md)
- [Abandoned backups lost their objects, or were not recognized](abandoned-backup-cases.md)
- [An erasure waited for the merge of a lost flushed part](absent-flush-blocks-erasure.md)
- [A request got 200 although some of it was ignored](acknowledged-request-partly-ignored.md)
- [Lost nodes acknowledged batches after the stated gap](acknowledgements-after-a-recovery.md)
- [Nodes never found the catalog through a seed without it](address-change-with-non-catalog-seed.md)
- [Three small cases of a cluster's set-up](admin-setup-guards.md)
- [Admitted scans timed out instead of being refused](admitted-scans-time-out.md)
- [One batch blocked an agent's signal for ever](agent-blocked-by-one-batch.md)
- [The agent returned a commit token that guaranteed nothing](agent-commit-token-is-void.md)
- [The streams of applications behind the agent had five faults](agent-declared-streams.md)
- [The agent deleted batches when a proxy redirected to a page](agent-deletes-batch-after-redirect.md)
- [An agent delivered to itself](agent-delivers-to-itself.md)
- [Four outcomes changed through the agent](agent-differs-from-node.md)
- [The agent deleted quarantined batches to make room](agent-evicts-quarantined-batches.md)
- [An agent forgot its redaction rules](agent-forgets-redaction-rules.md)
- [The agent ignored `X-Receive-Time`](agent-ignores-receive-time.md)
- [A pending closing batch ended a running agent's source](agent-pending-close-retires-running-source.md)
- [The agent acknowledged and then quarantined batches of an unusual source](agent-quarantines-unusual-source.md)
- [One of the agent's rejections could hide one of the store's](agent-rejection-hides-another.md)
- [The documented resend stored a corrupt batch](agent-resends-corrupt-file.md)
- [An agent's signals retired each other](agent-signals-retire-each-other.md)
- [An agent's watermark passed a missing batch after 1,024 later ones](agent-skips-missing-batch.md)
- [One disk fault stopped the agent's delivery](agent-spool-disk-faults.md)
- [A stalled application behind an agent got its caller blamed](agent-stalled-application-not-lagging.md)
- [The agent stored one tenant's records under another](agent-stores-under-another-tenant.md)
- [An agent that was upgraded before the nodes doubled retries](agent-upgraded-before-nodes.md)
- [The agent's watermark passed a long-running process](agent-watermark-hides-lagging-process.md)
- [The agent's watermark passed requests in backoff](agent-watermark-passes-collector-backoff.md)
- [The agent's watermark passed the backlog of a gRPC client that had not reconnected](agent-watermark-passes-grpc-reconnect.md)
- [One bad URL made the agent quarantine valid batches, or stop](agent-with-one-bad-url.md)
- [An alert was paged with the cause of an unrelated fault](alert-gets-cause-of-unrelated-fault.md)
- [Listings of alerts and answers of MCP tools reserved no memory](alert-listing-exceeds-memory.md)
- [A limited erasure left its card number in the alert of another service](alert-of-other-service-keeps-erased-match.md)
- [Every alert bypassed Alertmanager's `group_wait`](alerts-bypass-group-wait.md)
- [No alert fired for two failures that remove a node's metrics](alerts-miss-absent-metrics.md)
- [Three failures had no firing alert](alerts-miss-lasting-failures.md)
- [No alert fired without the catalog](alerts-silent-without-catalog.md)
- [Expired archived parts were deleted before the backup](archive-deletes-before-backup.md)
- [The mask of an attribute deleted the rest of a line](attribute-mask-deletes-rest-of-line.md)
- [`--attribute` deleted the rest of a line, and missed columns of SQL and fields of CSV](attribute-misreads-names-sql-and-csv.md)
- [An attribute rule left part of a value](attribute-rule-leaves-part-of-value.md)
- [Attribute rules missed nested values, and were slow](attribute-rule-misses-json-and-url-values.md)
- [The audit dropped records on a healthy cluster](audit-drops-records-of-a-burst.md)
- [A flipped bit in the audit spool invented a request](audit-spool-damage-alters-records.md)
- [A merge with 14,040 cold outputs never committed](backfill-merge-never-commits.md)
- [A backup just after a recovery advised a restore](backup-after-recovery-advises-restore.md)
- [`admin backup` succeeded without a restore point](backup-succeeds-without-batches.md)
- [A blank filter matched every record, and MCP omitted counts and coverage](blank-filter-and-mcp-omissions.md)
- [The first node that got a bucket moved all old parts there](bucket-added-by-rolling-restart.md)
- [A bucket outage made queries avoid healthy nodes](bucket-outage-marks-nodes-failed.md)
- [The bucket survey hid the node's own error](bucket-survey-hides-error.md)
- [A slow bucket stayed unreadable after a short outage](buckets-slow-bucket-after-outage.md)
- [A burst at a leader's restart was not limited](burst-at-restart-is-not-limited.md)
- [The busiest of several hosts that fail alike was named as the dependency](busiest-of-failing-hosts-is-named.md)
- [A repeated listing could fail after its part was archived](cached-first-rows-lack-archived-entry.md)
- [A card across a line break of base64 was stored](card-across-line-break-of-base64.md)
- [The card rule masked times, addresses and trace IDs](card-rule-masks-timestamps.md)
- [The card rule missed spellings and lengths](card-rule-misses-spellings.md)
- [An outage of the catalog counted as the senders' silence](catalog-outage-completes-windows.md)
- [An outage of the catalog put current rows into the cold tier](catalog-outage-makes-rows-cold.md)
- [After a catch-up, only the first alerts of a notification group page](catch-up-divides-notification-group.md)
- [Alerts of one rule inhibit each other in a replay](catch-up-inhibits-within-one-rule.md)
- [An alert that was always inhibited pages in a catch-up](catch-up-pages-inhibited-alert.md)
- [An alert that fired shortly before its group caught up never paged](catch-up-resolves-alert-within-group-wait.md)
- [Snapshots shared cached reads of different rows](change-listing-cache-ignores-erasure.md)
- [Longer listings omitted rollbacks](change-listing-omits-rollback.md)
- [Changed rules would have changed pinned results during an upgrade](changed-rules-under-old-snapshots.md)
- [An application's watermark stayed in 1973](changes-agent-watermark-stays-in-1973.md)
- [A lone aggregate got 429 on every attempt](changes-lone-query-always-gets-429.md)
- [A pinned log query got 200 or 400 by attempt](changes-pinned-logql-refusal-varies.md)
- [Refused uploads were reset](changes-refused-uploads-are-reset.md)
- [Counters with a changing start time gave `no_anomaly`](changing-start-time-gives-no-anomaly.md)
- [The client hung on a paused node](client-hangs-on-paused-node.md)
- [The agent accepted another tenant's key for ever](clients-agent-unknown-key-is-cached.md)
- [The agent forwarded a watermark past a missing batch](clients-agent-watermark-passes-missing-batch.md)
- [Idle connections made a node reset uploads](clients-idle-connections-reset-uploads.md)
- [Misnested OTLP JSON got a plain 200](clients-misnested-json-is-dropped.md)
- [The web UI omitted sparse deltas, large integers and delayed spans](clients-ui-omissions.md)
- [An upload that was cut in its header or trailer got 400](clients-upload-cut-in-header-gets-400.md)
- [A clock that had been ahead hid a later stall](clock-ahead-hides-later-stall.md)
- [A closure or a second Prometheus hid a lagging host](closed-or-shared-source-hides-lag.md)
- [A new node, or a lost bucket, left a shard without its batch index](cold-batch-index-blocks-ingest.md)
- [No incident could be opened while a cold index was unreadable](cold-incident-index-blocks-new-incidents.md)
- [A cold read tried only nodes without a route to the bucket](cold-read-tries-only-nodes-without-bucket.md)
- [Reads waited a minute where a 503 was promised](cold-reads-hang-in-an-outage.md)
- [New rule groups did not start while the bucket was down](cold-rule-state-blocks-new-rules.md)
- [Two commands failed after a lost response, although they had worked](command-fails-after-lost-response.md)
- [Two small faults of the command line](command-line-output.md)
- [Three small faults of the command line, and an idle keyring](command-line-small-cases.md)
- [The command line's window moved under a snapshot](command-line-times-under-snapshot.md)
- [`admin compact` always failed for small parts with large indexes](compact-never-finishes.md)
- [A compaction neither finished nor failed under load](compact-under-load.md)
- [`admin compact` did not wait for the move of a late output](compaction-omits-late-output.md)
- [Repeated compactions prevented every restore point](compactions-prevent-restore-points.md)
- [`compare` changed its answer under a snapshot of 0.5.0](compare-changes-under-old-snapshot.md)
- [Comparisons skipped long texts, numeric arrays and non-finite numbers](compare-skips-some-values.md)
- [A complete erasure left values in reports](complete-erasure-leaves-value-in-report.md)
- [A new pod on a lagging host added rows to a complete window](complete-window-ignores-lagging-source.md)
- [Two attempts in flight on different routes were both stored](concurrent-attempts-on-two-routes.md)
- [Concurrent exports waited for each other's memory, until one was aborted](concurrent-exports-deadlock.md)
- [Concurrent `admin init` commands left no node ready](concurrent-init.md)
- [Two simultaneous additions lost a redaction rule](concurrent-redaction-add-loses-rule.md)
- [Concurrent sessions of one source superseded each other](concurrent-sessions-supersede-each-other.md)
- [Unfinished headers took a node past its budget, without a key](connections-exceed-memory-budget.md)
- [Exemplars were missed, and exports lost unknown fields](connector-small-cases-otlp.md)
- [Container-only senders can share `@unnamed` in a cluster that ran 0.2.0](container-senders-share-unnamed-stream.md)
- [An origin that had never paused became idle after 2 minutes](continuous-origin-becomes-idle.md)
- [The wait for a voter with a full disk named two remedies that did not apply](core-reboot-beside-full-disk.md)
- [A failed open of a segment lost all later batches](core-wal-segment-open-failure.md)
- [One flipped bit made a node exit at every start](corrupt-directory-stops-node.md)
- [Undetected corruption beside a lost machine lost rows](corrupt-file-beside-lost-node.md)
- [A count failed once it could use rollups](count-query-rollup-memory.md)
- [Logs counted as covered beyond their watermark, or by another sender's](coverage-exceeds-declared-watermark.md)
- [The coverage of a churning tenant exceeded the memory budget](coverage-of-churning-tenant-exceeds-memory.md)
- [A resolved alert made its service inconclusive](coverage-prometheus-stale-series.md)
- [One 429 hid every stall of its tenant and signal](coverage-refusal-hides-lag.md)
- [CSV exports had spreadsheet formulas](csv-export-has-formulas.md)
- [A shard kept a leader that readers could not reach](cut-link-beside-slow-voter.md)
- [A cut-off host was retired by chance](cut-off-host-is-retired-by-noise.md)
- [A cut-off node resolved firing alerts, and fired resolved ones](cut-off-node-contradicts-alerts.md)
- [A node with a damaged log reported safe under a catalog leader of 0.3.0](damage-unreported-under-old-leader.md)
- [The status counted copies that the scrub had found damaged](damaged-copies-small-cases-status.md)
- [One damaged manifest file stopped the deletion of all archived parts](damaged-manifest-stops-expiry.md)
- [One damaged manifest file stopped the sweep and every erasure](damaged-manifest-stops-sweep.md)
- [One dead host with watermarks delayed every alert by 2 minutes](dead-host-delays-every-service.md)
- [`declare-lost` retired a running node with the last copies](declare-lost-accepts-running-node.md)
- [A node that was declared lost deleted the only copy of batches](declared-lost-node-deletes-only-copy.md)
- [One coverage read took twice a node's memory](declared-services-exhaust-memory.md)
- [The default of a copied label made an erasure incomplete](default-label-makes-erasure-incomplete.md)
- [A deletion or failover during a deferred resolution repeated pages](deferred-resolution-repeats-pages.md)
- [A degraded node masked its audit records without an acknowledged rule](degraded-node-audits-without-new-rule.md)
- [A delayed verification stopped the original of a copied cluster](delayed-verification-stops-original.md)
- [A deleted or corrupt backup was not written again](deleted-backup-not-rewritten.md)
- [A deleted pod never ended in a large scrape of kube-state-metrics](deleted-pod-in-large-scrape-never-ends.md)
- [A deleted recording rule kept its series for 5 minutes](deleted-rule-keeps-its-series.md)
- [The demo exited in an outage](demo-exits-in-an-outage.md)
- [Backups stopped silently without `s3:ListBucket`](denied-listing-stops-backups-silently.md)
- [Dense refusals kept a healthy tenant minutes behind](dense-refusals-delay-investigations.md)
- [A deposed leader's report ended a held epoch](deposed-leader-ends-held-epoch.md)
- [A deposed leader made a stored report get 404](deposed-leader-hides-stored-report.md)
- [`dev` announced writes that it refused](dev-announces-writes-too-early.md)
- [A resumed development cluster forgot its configuration](dev-resume-forgets-config.md)
- [A mistyped prefix on one node committed unreadable objects](differing-bucket-prefix.md)
- [One node's shorter tier ages were not reported](differing-tier-ages-not-reported.md)
- [A start from old copies of all data directories was not reported](directory-rollback-is-not-reported.md)
- [After a rollback of all directories, new backups were deleted](directory-rollback-keeps-abandoned-backup.md)
- [Attribute keys that contain IDs exhausted each leader](distinct-attribute-keys-kill-each-leader.md)
- [One down node shrank every group to three voters](down-node-shrinks-five-voters.md)
- [Two machines with one host name destroyed the catalog](duplicate-host-name-destroys-quorum.md)
- [Without a bucket, early merges filled half-empty disks](early-merges-fill-disks.md)
- [A node whose files were deleted still counted as a replica](emptied-directory-counts-as-replica.md)
- [`--snapshot ''` read without a pin](empty-flag-selects-default.md)
- [An empty setting disabled keys or the cold tier](empty-settings-disable-keys.md)
- [An empty snapshot ID read without a pin](empty-snapshot-reads-unpinned.md)
- [An empty value lost the rest of its line](empty-value-deletes-rest-of-line.md)
- [An end of an instance hid its undelivered records](end-hides-backlog.md)
- [An episode had the wrong start, or was split](episode-omits-start-of-late-alert.md)
- [One resent row removed its equal from each of two returned parts](equal-lines-of-two-returned-parts.md)
- [An equal row of another batch stood for a lost row](equal-row-stands-for-lost-row.md)
- [A limited erasure masked arriving records outside its scope](erasure-masks-records-outside-its-scope.md)
- [An erasure masked unrelated incidents and numbers](erasure-masks-unrelated-incident.md)
- [An erasure masked unrelated labels of recorded series](erasure-masks-unrelated-recorded-labels.md)
- [An erasure missed quotes of values that rows had only in text](erasure-misses-value-without-key.md)
- [An erasure of a time range inflated a counter](erasure-of-time-range-inflates-counter.md)
- [Errors did not name the wait for a voter](errors-hide-the-awaited-voter.md)
- [An exact retry from before retention got 409](exact-retry-gets-conflict.md)
- [An exemplar reset its counter in investigations](exemplar-resets-counter-in-investigations.md)
- [A retry with a late exemplar could be stored twice across `finalize-upgrade`](exemplar-retry-across-finalize.md)
- [Exemplars made a native histogram count twice](exemplars-halve-max-series.md)
- [Exemplars made healthy targets unaccounted](exemplars-make-targets-unaccounted.md)
- [The expiry of 25,000 tenants stalled the catalog](expiry-of-many-tenants-stalls-catalog.md)
- [An export went on after the release of its snapshot](export-outlasts-release.md)
- [A truncated export looked complete over HTTP/1.0](export-truncated-over-http10.md)
- [An `ended` fact did not end a stream whose first batch followed it](fact-before-first-batch-ends-no-stream.md)
- [A fact about a pod ended its namesake in another namespace](facts-ignore-namespace.md)
- [Clocks that were ahead deleted data early, and moved it to the bucket](fast-clocks-delete-early.md)
- [A leader with a fast clock accepted records over an hour ahead](fast-leader-accepts-future-records.md)
- [The fault suite could not see a watermark that passes a late process](fault-suite-lacks-an-old-agent.md)
- [`finalize-upgrade` revived targets that had been replaced](finalize-revives-replaced-targets.md)
- [`finalize-upgrade` succeeded directly after a member had stopped](finalize-upgrade-after-a-stop.md)
- [`under_replicated` ignored the third file of a new cluster's flushes](first-flushes-need-no-third-file.md)
- [The retry of a stored first heartbeat got 400](first-heartbeat-retry-is-refused.md)
- [A known instance's first logs were not awaited](first-logs-of-known-instance.md)
- [A query was covered before the first records of a service's signal](first-signal-of-service-is-estimated.md)
- [A cut-off shard acknowledged the first spread batch of a tenant](first-spread-batch-in-partition.md)
- [A tenant's first spread batches were not a prefix](first-spread-batches-lose-prefix.md)
- [A gateway's first watermark closed origins that a second gateway carried](first-watermark-closes-shared-origins.md)
- [A test of two old disks depended on when a witness saved its stamps](flaky-test-of-two-old-disks.md)
- [A flush committed a part that no node could open](flush-commits-unreadable-page.md)
- [A flush that exceeded the free space was repeated unchanged](flush-larger-than-free-space.md)
- [A flush took the whole backlog as one part](flush-of-a-whole-backlog.md)
- [A flush of many small tenants exhausted each leader](flush-of-many-tenants-kills-each-leader.md)
- [Frequent refusals kept a whole tenant minutes behind](frequent-refusals-delay-investigations.md)
- [A full disk without parts counted as healthy](full-disk-without-parts-is-not-reported.md)
- [Disks that were full of flushed parts never emptied](full-disks-of-flushed-parts-never-expire.md)
- [Small disks without a bucket stayed full when flushed parts mixed two retentions](full-disks-with-two-retentions.md)
- [A rejected future record doubled a retry after a recovery](future-record-doubles-retry-after-recovery.md)
- [The gap for late records was missing in two cases, and needless in one](gap-for-late-records-is-missing-or-needless.md)
- [A gateway's batch waited for the shard of another host](gateway-batch-waits-for-other-shard.md)
- [A grouping by log body reserved too little memory](grouping-by-body-reserves-too-little.md)
- [With half of the members down, cold moves stopped silently and deletions went on](half-of-members-down.md)
- [Halving a block counted toward the limit of the request](halving-a-block-counts-toward-the-request.md)
- [A hanging bucket was reported as "context canceled"](hanging-bucket-reported-as-canceled.md)
- [Batches without headers took a sender's sequence numbers](headerless-batch-takes-sequence.md)
- [The status and `/ready` reported health while reads failed](health-reported-while-reads-fail.md)
- [Service lists of heartbeats exhausted all replicas](heartbeat-services-exceed-memory-budget.md)
- [Listings did not state a held epoch](held-epoch-is-not-stated.md)
- [The fault suite dated a batch after its concurrent copy](history-dates-batch-after-its-copy.md)
- [Cached evidence crossed finalize-upgrade](history-evidence-cache-crosses-finalize.md)
- [The upgrade silenced the targets of a named Prometheus](history-upgrade-silences-prometheus.md)
- [One long hold stopped all archiving](hold-stops-archiving.md)
- [A retry doubled after a removed host rule and a restore into another shard count](host-rule-and-restore-double-retry.md)
- [One hung disk blocked the reads of healthy nodes](hung-disk-blocks-reads-of-healthy-nodes.md)
- [An idle log kept expired rows](idle-log-keeps-expired-rows.md)
- [A shortened retention forgot idle streams early](idle-stream-after-shorter-retention.md)
- [A merged incident had the impact of its first service](incident-impact-of-first-service.md)
- [A second episode erased the first cause, or kept it](incident-keeps-cause-of-earlier-episode.md)
- [An alert fired while no incident was open](incident-status-contradicts-alert.md)
- [An incident showed three firings as one](incident-timeline-loses-refiring.md)
- [Ingest needed the bucket once a batch index was cold](ingest-needs-bucket-for-cold-batch-index.md)
- [Instance churn exhausted all replicas](instance-churn-exceeds-memory-budget.md)
- [A summary gave the share of failures of the first hosts only](interfaces-delta-figures.md)
- [An interrupted restore left the old backup for ever](interrupted-restore-keeps-stale-backup.md)
- [An interrupted upload got a permanent 400](interrupted-upload-gets-400.md)
- [A stored rule file that no longer parsed resolved its alerts](invalid-rule-file-resolves-alerts.md)
- [The backlog of one topic was missed](investigation-backlog-of-one-topic.md)
- [A backoff of clients counted as a recovery](investigation-backoff-is-recovery.md)
- [An outage in the baseline counted as normal](investigation-baseline-contains-outage.md)
- [A resource that only some instances exhausted was missed](investigation-busy-instances.md)
- [Callees were blamed when the demand fell](investigation-callee-of-lost-demand.md)
- [A steady counter, or a change of sampling, was a cause](investigation-cause-on-healthy-service.md)
- [Four chance failures described a cause](investigation-chance-failures-describe-cause.md)
- [The change of a healthy host was the trigger of another host's fault](investigation-change-of-healthy-host.md)
- [A pause of chronic failures became their baseline](investigation-chronic-failures-with-pause.md)
- [A host that had always failed hid a new one](investigation-chronic-host.md)
- [One pod at its CPU limit was missed after a rollout](investigation-cpu-limit-after-rollout.md)
- [A dead node counted as drained if its last spans were lost](investigation-dead-node-counts-as-drained.md)
- [A dead node with few calls was a fault of all calls](investigation-dead-node-with-few-calls.md)
- [no_anomaly for a tenant that had stopped](investigation-default-window-in-the-past.md)
- [404 responses for deleted data were blamed on the caller](investigation-deleted-data.md)
- [More requests, or a new mix, were failures in metrics](investigation-demand-is-failures-in-metrics.md)
- [Sums that hid harm, or showed harm that was not there](investigation-diluted-harm.md)
- [A route that displaces the usual requests is a cause](investigation-displacing-route.md)
- [Undocumented conditions hid documented symptoms](investigation-documented-symptom-missed.md)
- [A drained node is blamed for later failures](investigation-drained-node.md)
- [The emptiest pod was blamed after a first limit](investigation-emptiest-pod-is-blamed.md)
- [One empty cell made a loss of requests a stop of telemetry](investigation-empty-last-cell-is-silence.md)
- [Harm that had ended was a cause](investigation-ended-harm-is-cause.md)
- [A limit counts after its series has ended](investigation-ended-limit.md)
- [A rolled-back release stayed a cause beside a new fault](investigation-ended-origin-in-current-window.md)
- [An outage that had ended was the cause now](investigation-ended-outage-is-ongoing.md)
- [Error logs that followed the traffic were a cause](investigation-error-logs-follow-traffic.md)
- [The failure counter of one process was missed](investigation-failure-counter-of-one-process.md)
- [A gauge of failures per second was never a symptom](investigation-failure-rate-gauge.md)
- [Growing demand was blamed for an unrelated fault](investigation-fault-during-growth.md)
- [The stated use of a full pod is that of a larger one](investigation-figure-of-larger-pod.md)
- [A first limit that a container already fills is missed](investigation-first-limit.md)
- [The caller of a flapping service was blamed](investigation-flapping-callee.md)
- [One full pod was missed at some phases of slow scrapes](investigation-full-pod-with-slow-scrapes.md)
- [The fault of one process "ended" between its exports](investigation-harm-ends-between-points.md)
- [Another incident hid ongoing harm](investigation-harm-hidden-by-other-incident.md)
- [Changes of sampling and of the mix were causes](investigation-harmless-change-is-cause.md)
- [Faults of the rules for partial losses, single processes and fast failures](investigation-harmless-changes.md)
- [A harmless hypothesis hid an outage](investigation-harmless-hypothesis-hides-outage.md)
- [A harmless release was blamed](investigation-harmless-release-blamed.md)
- [Healthy services with unlike operations were inconclusive](investigation-healthy-mix-is-inconclusive.md)
- [An inherited fault hid a later one of the service itself](investigation-hidden-second-fault.md)
- [Requests that hung lost their cause](investigation-hung-requests-lose-cause.md)
- [A new pod or a harmless release was blamed for the change of a counter](investigation-instance-rates.md)
- [A stalled callee left the scope](investigation-lagging-callee-leaves-scope.md)
- [A large fleet missed lost requests against a given baseline](investigation-large-fleet-drops-lost-requests.md)
- [Queue delay and missing spans vanished above 64 services](investigation-large-fleet-no-anomaly.md)
- [The last scrape was not examined](investigation-last-scrape-ignored.md)
- [The onset of old, sparse failures is late](investigation-late-onset.md)
- [Late records became a cause](investigation-late-signal-false-cause.md)
- [The records that had arrived were a cause](investigation-late-subset-is-cause.md)
- [The stated limits did not hold for sparse metrics](investigation-limit-ignores-interval.md)
- [Full pods were healthy if one node exported all limits](investigation-limits-of-one-exporter.md)
- [Two limits gave no_anomaly without a gap](investigation-limits-without-gap.md)
- [Turning debug logs off was a cause](investigation-log-level-change.md)
- [A long window diluted an outage, with and without the index](investigation-long-window-dilutes-outage.md)
- [A loss after an outage of the scraper had a wrong rate and onset](investigation-loss-after-scrape-outage.md)
- [A loss in the first points after an outage of the scraper gave no_anomaly](investigation-loss-in-first-points-after-outage.md)
- [Lost requests were missed, and rates misstated, with a point every minute](investigation-loss-with-uneven-phases.md)
- [The loss of a third of the requests was missed](investigation-lost-throughput.md)
- [CPU contention is reported as a service's fault (open)](investigation-machine-contention.md)
- [A canary was missed above 64 services](investigation-missed-canary-large-fleet.md)
- [The fall of a named counter was missed, or its release ruled out](investigation-named-counter.md)
- [A gauge that is named as a rate overrode a counter and spans](investigation-named-rate-overrides-counter.md)
- [A release that added a route was blamed for the lower demand of another](investigation-new-route-blames-release.md)
- [`no_anomaly` while every request failed](investigation-no-anomaly-is-the-default.md)
- [Unrelated datastores with numbered names were one cause](investigation-numbered-datastores.md)
- [A backlog was its own baseline, and a late consumer was unavailable](investigation-old-backlog.md)
- [One restart, 42 minutes ago, was a cause](investigation-old-single-restart.md)
- [One of many hosts that fail alike is named as the dependency](investigation-one-of-many-url-hosts.md)
- [One pod at its CPU limit was missed](investigation-one-pod-at-cpu-limit.md)
- [Harm to one operation vanished after an hour](investigation-onset-over-an-hour-ago.md)
- [Fewer health checks, or more slow requests of one kind, were a cause](investigation-operation-mix.md)
- [A panic when a database host was alone in its zone](investigation-panic-database-exporter.md)
- [A peer that was last called hours ago made fleet-wide investigations panic](investigation-panic-on-former-peer.md)
- [A step that half of the requests skip was missed](investigation-partly-skipped-step.md)
- [The pause between the runs of a job counted as lost requests](investigation-pause-between-job-runs.md)
- [Failing calls that name their peer only by a URL blame the caller](investigation-peer-named-by-url.md)
- [Requests that had not ended were lost demand](investigation-pending-requests.md)
- [Periodic backlogs and memory were causes](investigation-periodic-load.md)
- [A new queue hid its backlog, and usual bursts were causes](investigation-queues-without-their-mean.md)
- [An error flood of a quiet service gave no_anomaly](investigation-quiet-service-error-flood.md)
- [A steady log was quoted as an event against its expired history](investigation-quotes-log-against-expired-history.md)
- [Symptoms in raw records were searched in the last hour only](investigation-raw-reads-end-after-an-hour.md)
- [A recent fault of one host gave `no_anomaly` among thousands of services](investigation-recent-fault-of-one-host.md)
- [A service was slow after an outage that failed fast](investigation-recovered-service-is-slow.md)
- [The end of an outage was blamed as traffic](investigation-recovery-is-traffic.md)
- [A recurring total outage was `no_anomaly` unless it had a 5xx status](investigation-recurring-outage-is-no-anomaly.md)
- [The relapse of a skipped step was missed](investigation-relapse-of-skipped-step.md)
- [A baseline that had the fault cleared its release](investigation-release-inside-baseline.md)
- [A misdated onset blamed or cleared a release](investigation-release-onset-misdated.md)
- [A release that dropped its calls was missed if it renamed its route](investigation-release-renames-route.md)
- [A bad release was ruled out if its counters had a point every minute](investigation-release-with-minute-counters.md)
- [Nodes without an old pod were blamed when all pods were full](investigation-replaced-pods-of-a-node.md)
- [Reports expired by the retention of `tenants.default`](investigation-report-expires-early.md)
- [Report search and baseline charts](investigation-report-search-and-charts.md)
- [Different causes under one snapshot after spans were resent](investigation-resent-span-order.md)
- [A rolling release was not named](investigation-rolling-release-missed.md)
- [A harmless rollout was the cause of a named counter's fall](investigation-rollout-lowers-counter.md)
- [The rollout of one caller is blamed for the lost calls of another](investigation-rollout-of-other-caller.md)
- [A rollout was blamed when its service got no requests](investigation-rollout-without-requests.md)
- [A scale-down during rising demand stayed inconclusive](investigation-scale-down-during-growth.md)
- [A scale-up was an outage](investigation-scale-up-is-outage.md)
- [The phases of scrapes invent or hide an exhausted resource](investigation-scrape-phases-of-limits.md)
- [A bad release was ruled out](investigation-second-incident-ruled-out.md)
- [The second wave of an overload was not blamed on the traffic](investigation-second-overload.md)
- [Bad hosts gave no_anomaly](investigation-several-bad-hosts-no-anomaly.md)
- [A small delay vanished among many faults](investigation-shared-sample-omits-delay.md)
- [A sidecar without a limit hid full containers](investigation-sidecar-without-limit.md)
- [The demand of another caller turned a silent exporter into a loss of requests](investigation-silence-confirmed-by-other-demand.md)
- [A consumer that stopped was inconclusive](investigation-silent-consumer.md)
- [A pause of a bursty template was a skipped step](investigation-skipped-step-healthy-service.md)
- [A surge of a slow route hid the slowdown of another](investigation-slow-route-in-surge.md)
- [Any counter or span hid a loss in `requests_per_second`](investigation-small-counter-hides-rate-gauge.md)
- [Any request span discarded the latency and throughput in metrics](investigation-spans-suppress-metrics.md)
- [Staleness markers entered the figures of evidence](investigation-staleness-markers.md)
- [Queues and pools were compared as their sum](investigation-sum-of-queues-and-pools.md)
- [Harm that a tail sampler kept was removed as an artifact](investigation-tail-sampling-hides-harm.md)
- [Wrong answers with 4,000 thin services](investigation-thin-services.md)
- [The error logs of Pino and Serilog have no level](investigation-unknown-level-fields.md)
- [Failures in some counters of proxies give `no_anomaly`](investigation-unknown-outcome-metrics.md)
- [A return to the usual level was harm](investigation-usual-levels.md)
- [The version of one signal was compared with that of another](investigation-version-differs-by-signal.md)
- [Windows beyond the data](investigation-window-beyond-data.md)
- [Figures contradicted the data](investigation-wrong-figures.md)
- [Impact counts ignored counter resets and unequal sampling](investigation-wrong-impact-counts.md)
- [One limit stands for all containers of a service](investigation-wrong-resource-limit.md)
- [The young generation of a healthy JVM was a cause](investigation-young-generation.md)
- [Investigations delayed the alerts of other tenants](investigations-starve-alert-rules.md)
- [Jaeger's dependencies omitted a parent outside the range](jaeger-dependencies-omit-distant-parents.md)
- [Sampled Jaeger dependencies differed between requests](jaeger-dependencies-vary-under-pin.md)
- [One link with a short ID failed every Jaeger search of its service](jaeger-invalid-link-fails-search.md)
- [Long spans filled a Jaeger search](jaeger-long-spans-displace-later-ones.md)
- [Jaeger omitted long spans in a search, and delayed spans in a lookup](jaeger-omits-long-and-delayed-spans.md)
- [Jaeger reads took a node to 2.7 times its budget](jaeger-reads-exceed-memory-budget.md)
- [A Jaeger search omitted a root or a delayed consumer](jaeger-search-omits-delayed-spans.md)
- [A JSON `null` shifts the later elements of an array](json-null-shifts-array-elements.md)
- [An API key could write a note under a user's name](key-writes-note-as-user.md)
- [A keys file that was empty and then invalid refused every request](keys-file-empty-then-invalid.md)
- [A deleted key kept working, and an empty keys file lost batches](keys-file-update-faults.md)
- [Large alerting rules took the memory of the later rules of their group](large-alerts-starve-later-rules.md)
- [A large batch got 429 for ever](large-batch-never-admitted.md)
- [Replaying one large batch of 0.3.0 exceeded the budget](large-batch-of-0-3-0-exceeds-memory.md)
- [A large batch never committed on a slow link](large-entry-never-commits-on-a-slow-link.md)
- [A large pinned page gets 400 during the upgrade](large-page-during-upgrade.md)
- [A large resource was stored once for each day of its records](large-resource-is-stored-once-per-day.md)
- [Healthy peers counted as silent during large responses](large-rpc-payload-counts-as-silence.md)
- [The last pause of an ended instance was covered too early](last-pause-of-an-ended-instance.md)
- [An incident stayed open if a late alert ended before its episode began](late-alert-never-resolves.md)
- [A lost node or a long request wrote an erased value into the audit](late-audit-record-stores-erased-value.md)
- [A new instance whose first batch lacked a watermark was no successor](late-first-watermark-is-no-successor.md)
- [A report said that a late host had stopped sending](late-host-called-stopped.md)
- [The agent's watermark passed a new process that was 40 s late](late-process-behind-agent.md)
- [A former session's late batch hid the stall of the current one](late-session-hides-stall.md)
- [A late source was listed as current after an empty batch](late-source-is-current-after-empty-batch.md)
- [One late stream delays the alerts of every service](late-stream-delays-rules-of-other-services.md)
- [A partitioned or paused leader ignored an acknowledged redaction rule](leader-without-catalog-ignores-redaction-rule.md)
- [A shard leader without the catalog stored batches as at the oldest cluster version](leader-without-catalog-uses-oldest-version.md)
- [A lease of 290 years expired in 1732](lease-overflows-expiry-time.md)
- [Two checkers had been loosened after they failed](lenient-promise-checkers.md)
- [An erasure with `--service` masked the alerts of other services](limited-erasure-masks-alerts-of-other-services.md)
- [A limited erasure reset an unrelated alert](limited-erasure-resolves-unrelated-alert.md)
- [The test of reservations failed once under load](live-heap-test-failed-under-load.md)
- [A lagging host was retired by one marker, or with another gateway](live-origin-is-retired.md)
- [The load generator leaked a pin at its end](loadgen-leaks-a-pin.md)
- [A query's read of its own node's file had no timeout](local-read-has-no-deadline.md)
- [An alert on the logs of a quiet service fired for a day](log-alert-of-quiet-service-never-resolves.md)
- [The log filled the followers' disks, and the cluster stayed down](log-fills-disks-for-ever.md)
- [Parts of the log were outside the backlog](log-is-outside-the-backlog.md)
- [Log lines with number lists exhausted each merge worker](log-number-lists-kill-each-merge-worker.md)
- [The template of a LogQL rule ran its query as PromQL](log-rule-template-runs-promql.md)
- [LogQL's division by zero differed from Loki's](logql-division-by-zero.md)
- [A LogQL filter on a scope's version or attribute found no line](logql-ignores-scope-labels.md)
- [`json` extracted nothing from a truncated line](logql-omits-lines-with-invalid-json.md)
- [The pipeline error of a LogQL query varied under one snapshot](logql-pipeline-error-varies.md)
- [LogQL differed from Loki in seven small cases](logql-small-cases.md)
- [Small cases of the Loki and Prometheus APIs](loki-and-prometheus-small-cases.md)
- [Equal Loki lines of a stream with the label `instance` were dropped](loki-equal-lines-are-dropped.md)
- [LogQL grouped by a log attribute that it had not read](loki-grouping-ignores-log-attribute.md)
- [LogQL label collisions hid lines](loki-label-collisions-hide-lines.md)
- [The copy of a Loki label escaped its rule](loki-label-copy-escapes-masking.md)
- [One log line exhausted a node in LogQL](loki-one-line-exhausts-node.md)
- [A pushed line was not found by its own labels](loki-push-changes-labels.md)
- [An exact Loki retry across the roll was stored twice, or got 409](loki-retry-across-roll-is-stored-twice.md)
- [A pushed trace ID of 64 bits linked no trace](loki-short-trace-id-links-nothing.md)
- [A Loki tail omitted punctual lines after a pause](loki-tail-omits-lines-after-a-pause.md)
- [A Loki tail omitted lines without `dropped_entries`](loki-tail-omits-lines-silently.md)
- [A Loki tail omitted lines that were over 2 minutes late](loki-tail-omits-very-late-lines.md)
- [A long attribute key exhausted each leader](long-attribute-key-kills-each-leader.md)
- [An investigation that needs over 30 s never succeeded beside others](long-investigation-gets-503.md)
- [Long words in log lines stopped the flushes of a shard](long-log-words-block-flushes.md)
- [Long series exceeded the budget in flushes and merges](long-series-exceed-memory-budget.md)
- [A long service name stalled the catalog](long-service-name-stalls-catalog.md)
- [The lookup index kept the hashes of expired rows for 23 days](lookup-index-keeps-expired-hashes.md)
- [A lost manifest file was reported as a start from old directories](lost-manifest-is-a-rollback.md)
- [Lost nodes deleted objects that the survivors listed](lost-nodes-delete-objects.md)
- [A lost object stopped an erasure for ever](lost-object-blocks-erasure.md)
- [A limited erasure of over 256 matches was incomplete before `finalize-upgrade`](many-matches-are-incomplete-before-finalization.md)
- [One batch with many services stopped all flushes](many-services-stop-all-flushes.md)
- [Thousands of tenants exhausted a replacement node](many-tenants-kill-replacement-node.md)
- [A series outlived its staleness marker beside a dead Prometheus](marker-beside-dead-replica-is-dropped.md)
- [A series outlived its staleness marker beside a Prometheus that had sent one sample](marker-beside-lone-sample-is-dropped.md)
- [A mask restarted an alert, or kept its incident open](mask-changes-identity-of-alert.md)
- [A mask made a JSON body invalid](mask-makes-json-body-invalid.md)
- [A masked label matched another series](mask-matches-other-series.md)
- [A returned part doubled resent records whose source a rule had changed](masked-host-doubles-returned-part.md)
- [A masked row is taken for that of any host of a gateway](masked-host-matches-any-gateway-host.md)
- [A changed mask hid the stored rows of a resend](masked-retry-doubles.md)
- [A masked series counted as a new one](masked-series-counts-twice.md)
- [A returned part doubled resent points whose service a rule had masked](masked-service-doubles-returned-points.md)
- [MCP's `get_trace` omitted a failed span](mcp-trace-omits-failed-span.md)
- [An unreachable copy of a directory and its node registered in turn](members-unreachable-copy.md)
- [The merge backlog grew without refusals](merge-backlog-grows-without-refusals.md)
- [A merge could exceed a small memory budget](merge-exceeds-memory.md)
- [A merge of large records exceeded the budget](merge-of-large-records-exceeds-memory.md)
- [A merge of over 4 GiB of distinct series panicked](merge-overflows-series-index.md)
- [A large merge and a rollup rebuild could wait for each other](merge-waits-for-rollup-rebuild.md)
- [Merges kept new rollup replicas incomplete](merges-keep-rollups-incomplete.md)
- [A 403 for a missing marker stopped cold writes with an unclear error](missing-marker-gets-403.md)
- [A mistyped data directory discarded intact parts](mistyped-data-directory-discards-intact-parts.md)
- [A node that missed the move of the cold tier wrote to the old location](moved-bucket-with-forgotten-node.md)
- [Origins that had moved were reported as forgotten](moved-origins-are-reported-as-forgotten.md)
- [A new data directory was not durable](new-data-directory-not-durable.md)
- [A new gateway with watermarks succeeded a stalled host](new-gateway-replaces-stalled-host.md)
- [A new or steadily late instance got its caller blamed](new-instance-is-not-lagging.md)
- [A short-lived process ended a stalled one](new-process-replaces-stalled-session.md)
- [One new record hid a returned part for good](new-record-hides-returned-part.md)
- [A new scrape succeeded a stalled instance of the same protocol](new-scrape-replaces-stalled-instance.md)
- [A resend in a new session doubled records without a time](new-session-doubles-untimed-rows.md)
- [A default `no_anomaly` had a false gap about further signals](no-anomaly-counts-unlisted-signals.md)
- [A node forwarded nothing to replicas that were cut off from the catalog](no-forwarding-to-replicas-without-catalog.md)
- [A node that failed just before add-shards blocked the new shards, and backups](node-failure-blocks-added-shards.md)
- [A node without the bucket stopped moves silently, and failed reads of manifest files](node-without-bucket.md)
- [A numbered resend doubled rows after the loss of a log](numbered-resend-doubles-beside-lost-index.md)
- [The scrub skipped objects, and reported damage only in the log](object-scrub-skips-objects.md)
- [Some responses of the object store were misread](object-store-responses-misread.md)
- [An old clone of a running node made it delete intact files](old-clone-deletes-last-copies.md)
- [Copies of a cluster made the running nodes discard their state](old-copies-discard-running-nodes.md)
- [An old copy of a directory took the running node's address](old-copy-takes-node-address.md)
- [Booting old copies of all directories deleted the newest backup](old-directories-delete-newest-backup.md)
- [After a rollback of all directories, old snapshot IDs read other data](old-directories-reuse-snapshot-ids.md)
- [Open: dense refusals beside old records count as a backlog](old-records-make-refusals-a-backlog.md)
- [Replaced rule files outlived a complete erasure](old-rule-files-are-not-searched.md)
- [One node's file deleted the history without a grace period](one-node-config-bypasses-retention-grace.md)
- [One Prometheus hid the stall of another](one-prometheus-hides-stall-of-another.md)
- [One node that the bucket refused failed all cold reads](one-refused-node-fails-cold-reads.md)
- [A shard without a quorum failed other tenants' investigations](one-shard-outage-blocks-other-tenants.md)
- [A stall was missed among other stops, or as the demand fell](one-stall-is-missed-among-stops.md)
- [Cold rows returned to the warm tier, and an early restore hung](operator-small-cases-tiers.md)
- [`order_by` misordered close sums beyond 2^63](order-by-rounds-large-sums.md)
- [Pages of origins repeated without end](origin-pages-repeat.md)
- [The original of a copied directory could lose batches](original-of-copied-directory.md)
- [Concurrent OTLP exports exceeded the memory budget](otlp-export-exceeds-memory-budget.md)
- [An OTLP export turned an exemplar into a counter reset](otlp-export-invents-counter-reset.md)
- [An OTLP export lost the buckets of native histograms, and the order of ties](otlp-export-loses-native-buckets.md)
- [The exported buckets of a float histogram did not add up to its count](otlp-export-rounds-buckets-apart.md)
- [Log text became Markdown structure](output-small-cases-markdown.md)
- [A secret in a start error, and the simulator's `Host` check](output-small-cases-object-store.md)
- [A limited erasure masked or silently kept a match that overlaps one of its rows](overlapping-match-in-other-service.md)
- [The stall of a session beside its successor counted as its end](overlapping-session-hides-stall.md)
- [An oversized retry got 413 although its rows were stored](oversized-retry-doubles.md)
- [A panic in an RPC handler or over stored input stopped the node](panic-in-handler-stops-node.md)
- [A partly copied keys file gave 401](partly-copied-keys-file-gives-401.md)
- [The mask of a pattern divided a JSON escape](pattern-mask-breaks-json-escape.md)
- [A chance pause ends sparse failures](pause-ends-sparse-failures.md)
- [The watermark of a paused agent passed its applications' backlog](paused-agent-passes-its-backlog.md)
- [A paused catalog leader completed windows and set the time back](paused-catalog-leader-clocks.md)
- [A node that was paused in a replay repeats pages](paused-owner-repeats-replay.md)
- [A paused planner left both copies of a part on one node](paused-planner-leaves-both-copies-on-one-node.md)
- [An agent's old closure ended an application's stream before its backlog](pending-closure-ends-application-stream.md)
- [A pinned read alternated between 200 and 400](pinned-count-depends-on-pooled-buffer.md)
- [One late record made a pinned investigation fail](pinned-investigation-late-record.md)
- [A pinned listing changed between 200 and 400 with a merge](pinned-listing-fails-after-merge.md)
- [A pipelined malformed request got no answer after a half-close](pipelined-malformed-request-gets-no-answer.md)
- [A line with `user=-` made a limited erasure incomplete](placeholder-makes-erasure-incomplete.md)
- [Two planners put both copies of a part on one node](planner-change-during-eviction-loses-parts.md)
- [One node's shorter tier ages moved data for good](planner-tier-ages.md)
- [A pod that was deleted during failed scrapes never ended](pod-deleted-during-failed-scrapes-never-ends.md)
- [A job or a restart on another host retired a stalled host](process-of-older-host-replaces-stalled-host.md)
- [A derived `instance` or `job` hid series](promql-derived-instance-hides-series.md)
- [A lone sample of a concurrent stream inflated `rate`](promql-ended-stream-inflates-rate.md)
- [`info()` ignored `offset` and `@` below a function](promql-info-ignores-offset.md)
- [An instant query with `smoothed` or `anchored` got 422](promql-instant-smoothed-gets-422.md)
- [A resource with only an identity had a `target_info`](promql-invented-target-info.md)
- [`irate` of two senders with equal schedules was 30,000 instead of 2](promql-irate-of-aligned-deltas.md)
- [`irate` of deltas counted one sender several times](promql-irate-of-overlapping-starts.md)
- [A listing until the year 9999 was empty](promql-listing-until-year-9999-is-empty.md)
- [A PromQL graph outlasted its client, and held all slots](promql-long-window-outlasts-disconnect.md)
- [A memory refusal depended on the layout of parts](promql-memory-refusal-depends-on-layout.md)
- [PromQL missed a warning of conflicting counter resets](promql-missing-reset-warning.md)
- [A zero threshold of NaN made PromQL loop for ever](promql-nan-zero-threshold-hangs-node.md)
- [PromQL counted later samples at a single step](promql-one-step-reads-later-samples.md)
- [Overlapping deltas of two workers gave a wrong rate](promql-overlapping-deltas.md)
- [A pinned PromQL result of a summary changed after a merge](promql-pinned-summary-changes-after-merge.md)
- [A PromQL refusal waited for its own memory](promql-refusal-waits-for-its-own-memory.md)
- [PromQL differed from Prometheus in small cases](promql-small-cases.md)
- [Sparse deltas vanished from graphs, or were extrapolated](promql-sparse-deltas-vanish.md)
- [An instant query over a subquery varied under one snapshot](promql-subquery-order-varies.md)
- [Regular expressions of PromQL and LogQL exceeded the memory budget](query-language-regexes-exceed-memory.md)
- [One query took every node to 2.7 times its memory budget](query-memory-large-resource.md)
- [`not in` on arrays, and enum numbers in filters](query-small-cases.md)
- [The reads of a burst, or of a starved cluster, could wait without end](queued-reads-have-no-deadline.md)
- [Raft files were never scrubbed](raft-snapshots-are-never-scrubbed.md)
- [Two fixes of reads misbehaved during an upgrade](read-fixes-during-an-upgrade.md)
- [A read got no answer while both copies were cut off](read-hangs-with-both-copies-cut-off.md)
- [A node with a read-only or stalled disk counted as a replica](read-only-disk-counts-as-replica.md)
- [The status said "readable" without any voter of a shard](readable-status-without-shard.md)
- [Any reader could end a hold](reader-ends-hold.md)
- [A replacement was ready without replicas](ready-before-replacement-has-replicas.md)
- [Rebalancing left some parts in one zone](rebalancing-skips-second-zone.md)
- [A reboot during a drain left groups without fault tolerance](reboot-during-drain-loses-fault-tolerance.md)
- [A recorded change was missing or misdated](recorded-change-is-missing.md)
- [A recorded label kept a copy that matches no collected value](recorded-label-keeps-unmatched-copy.md)
- [Protobuf records of another signal got a plain 200](records-of-another-signal-get-200.md)
- [A stream could not skip its lost sequences after 10 minutes or a retirement](recovered-stream-cannot-skip.md)
- [A recovery dropped a redaction rule and did not say so](recovery-drops-rules.md)
- [A recovery missed a backup that appeared during its fencing](recovery-misses-backup-during-fence.md)
- [A recovery stated a gap of days that it had not printed](recovery-states-unprinted-gap.md)
- [A read of the redaction key was not audited](redaction-key-read-is-not-audited.md)
- [A pair of Prometheus servers gave dips and unequal counts](redundant-servers-wrong-answers.md)
- [The refusals of many tenants delayed all](refusals-of-many-tenants-delay-all.md)
- [A refused recovery left markers that later stopped healthy nodes](refused-recovery-leaves-fence.md)
- [A 429 during an upload did not hold coverage back](refused-upload-completes-windows.md)
- [The limits on regular expressions restarted for each aggregate](regex-budget-per-aggregate.md)
- [One cut link failed every release after 10 s](release-blocked-by-one-cut-link.md)
- [Repeated remote write metadata was a duplicate](remote-write-metadata-expires.md)
- [`admin remove` accepted a voter of the catalog](remove-accepts-catalog-voter.md)
- [`admin remove` lost the last audit records of its node](removed-node-loses-audit-records.md)
- [A removed node wrote an erased value into the audit](removed-node-stores-erased-value.md)
- [A removed target without `up` stayed silent](removed-target-without-up-stays-silent.md)
- [A label that a rule had renamed kept an erased value](renamed-label-keeps-erased-value.md)
- [Repair chose a failing disk again and again](repair-always-picks-failing-disk.md)
- [The repeat of an erasure was complete before the first had masked its copies](repeat-ends-before-cancel.md)
- [A repeated change was stored again](repeated-change-is-stored-again.md)
- [A limited erasure that was repeated after a cancel left a card number in alerts](repeated-erasure-forgets-canceled-matches.md)
- [The repeat of a canceled pattern with a context left its value in an incident](repeated-erasure-forgets-context-values.md)
- [A repeated erasure was complete while notes had the value](repeated-erasure-leaves-value-in-notes.md)
- [A repeated `increase` query changes under a pin](repeated-increase-changes-under-a-pin.md)
- [A replaced agent waits for a batch that its predecessor acknowledged](replaced-agent-awaits-acknowledged-batch.md)
- [A replaced exporter left the pods that it described unaccounted](replaced-exporter-leaves-origins-unaccounted.md)
- [Replaced origins were reported as forgotten](replaced-origins-are-reported-as-forgotten.md)
- [A replacement counted on a node that had stopped too](replacement-beside-silent-node.md)
- [The replacement of a closed pod retired a stalled host](replacement-of-closed-instance-replaces-stalled-host.md)
- [The margins of redundant servers made large instant queries fail](replica-margins-exceed-query-memory.md)
- [A report that was dated before retention was deleted](report-dated-before-retention.md)
- [Old events have the time of their cell](report-dates-onset-by-cell.md)
- [A report kept a value that a pattern had selected by its context](report-keeps-pattern-value.md)
- [A count of declines claimed that no request had failed](report-of-declines-claims-no-failures.md)
- [Reports and audit records stored values that a rule selects](report-stores-redacted-value.md)
- [The impact of a growing failure was that of its first minutes](report-understates-growing-failure.md)
- [Alerts on the requests of proxies, and on burn rates, got no cause](request-alert-loses-cause.md)
- [The log of a request was named as a release](request-log-becomes-trigger.md)
- [A fleet-wide request waits for the rebuild of a rollup gap (open)](request-waits-for-rollup-gap.md)
- [After a recovery, a resend was a duplicate of rows that were gone](resend-after-recovery-is-dropped.md)
- [A resend doubled the surviving lines of a batch that a merge had divided](resend-doubles-divided-batch.md)
- [A resend from the printed restore point was stored twice](resend-from-restore-point-doubles.md)
- [The resend of a lost batch is a duplicate of an equal batch](resend-matches-equal-batch.md)
- [A resend was dropped because of another batch's rows](resend-matches-rows-of-another-batch.md)
- [A resend was dropped because another resend had the same rows](resend-shares-rows-with-another-resend.md)
- [A gateway's first watermark made it the successor of a host that it never carried](resends-gateway-succeeds-host.md)
- [A retry was stored twice after its part had lost another tenant's expired rows](resends-retry-after-partial-expiry.md)
- [The scrape of a host succeeded its stalled OTLP metrics under another name](resends-stalled-origins.md)
- [The order of resource attributes split streams](resource-attribute-order-splits-streams.md)
- [A restart doubled a gauge until its next export](restart-splits-series-until-next-export.md)
- [A restarted agent's retry was stored again by a leader of 0.3.0](restarted-agent-spreads-retries.md)
- [A replacement that restarted was ready before its repair](restarted-replacement-is-ready.md)
- [A restarted survivor followed the catalog of the fenced nodes](restarted-survivor-follows-fenced-nodes.md)
- [A limited erasure left values in recorded series after a restart](restarted-worker-leaves-recorded-series.md)
- [A restore and a backup checked no object of a manifest file](restore-checks-no-archived-object.md)
- [After a restore, a repeated log line was taken for a resend](restore-drops-repeated-log-line.md)
- [A restore from before an erasure returned its values without a notice](restore-forgets-erasure.md)
- [A restore forgets which parts can have resends](restore-forgets-order-of-resends.md)
- [A restore adopted a backup whose objects the bucket lacked](restore-ignores-missing-objects.md)
- [A restore imported all parts in one catalog entry](restore-is-one-catalog-entry.md)
- [After a restore, points without a time were stored in 1970](restore-lifts-the-retention-of-new-records.md)
- [A restore listed no gap for abandoned parts](restore-omits-abandoned-parts.md)
- [An old cluster deleted the objects of its successor](restored-cluster-deletes-objects.md)
- [Clusters with a common ancestor overwrote each other's objects](restored-clusters-overwrite-objects.md)
- [Erased metric points doubled after a restore](restored-erased-points-double.md)
- [Rows of a restored flush were never compared with a resend](restored-flush-doubles-resend.md)
- [Restored sessions changed a pinned listing of origins](restored-sessions-vary-under-pin.md)
- [A paused node that was removed wrote an erased value into the audit](resumed-removed-node-stores-erased-value.md)
- [A rolling restart to a longer retention deleted acknowledged records](retention-settings-misapplied.md)
- [`retired/` held the space that the repair needed](retired-files-block-repair.md)
- [A node that was declared lost made a survivor discard its state](retired-witness-destroys-quorum.md)
- [After a raise of the retention, resends were dropped or stored twice](retry-after-longer-retention.md)
- [A retry after a restore was stored twice](retry-after-restore-is-stored-twice.md)
- [A retry hid the rejections of its first attempt](retry-hides-rejected-records.md)
- [A retry of cold rows needed the bucket](retry-of-cold-rows-needs-the-bucket.md)
- [The retry of an oversized batch got 413 although it was stored](retry-of-oversized-batch-is-refused.md)
- [A retry of restored, archived rows was stored again](retry-of-restored-archived-rows-doubles.md)
- [The retry of a spread batch was acknowledged before its report](retry-of-spread-batch-skips-report.md)
- [A retry reported stored records as rejected, and an agent accepted records that it never stored](retry-reports-stored-records-as-rejected.md)
- [An exact retry went to another shard](retry-routed-to-another-shard.md)
- [An application's retry was stored again after its agent's upgrade](retry-with-watermark-across-agent-upgrade.md)
- [A returned machine retired the last copies of its replacement](returned-machine-retires-its-replacement.md)
- [A returned machine ended the wait for a healthy voter](returned-node-ends-wait-for-voter.md)
- [A returned machine took its name back during a pause](returned-node-takes-name-back.md)
- [A node remembered the loss of an object that had returned](returned-object-stays-lost.md)
- [A part that returned doubled resent rows](returned-part-doubles-resent-rows.md)
- [A returned part of release 0.4.0 doubled resent forwarded logs](returned-part-of-old-release-doubles.md)
- [The second end of a name made its former instance late](reused-name-makes-former-instance-late.md)
- [A rollback during a deferred resolution lost pages](rollback-loses-deferred-page.md)
- [Evicted rollups were rebuilt and evicted again](rollup-eviction-cycle.md)
- [The end of a rollup eviction lost unflushed rows](rollup-eviction-loses-unflushed.md)
- [A large rollup gap was never rebuilt](rollup-gap-never-rebuilt.md)
- [The rollup journal and manifest were outside the disk limit](rollup-journal-outside-disk-limit.md)
- [Rollup manifests were downloaded again for each partition](rollup-manifests-are-downloaded-per-partition.md)
- [An overflow series hid the fault of a neighbor](rollup-overflow-hides-neighbor.md)
- [Reads of all services waited for the end of an outage](rollup-reads-queue-in-an-outage.md)
- [Rows of one nanosecond must fit the limit of one read](rows-of-one-nanosecond-exceed-read-limit.md)
- [Large responses between nodes were outside the memory budget](rpc-buffers-are-unreserved.md)
- [A rule with over 10,000 alerts fired none](rule-above-alert-limit-fires-none.md)
- [A rule that was deleted during a failover never resolved](rule-deleted-in-failover-never-resolves.md)
- [An edit of a rule resolved its firing alert](rule-edit-resolves-firing-alert.md)
- [A rule did not wait for the first metrics of a known instance](rule-ignores-first-metrics.md)
- [The results of rules kept an erased value](rule-output-keeps-erased-value.md)
- [A rule on `ALERTS` waited for the first metrics of its job](rule-waits-for-alerts-of-job.md)
- [Expired node certificates were unreported, and a restarted node advised declare-lost](runbook-expired-node-certificates.md)
- [The repeat of an erasure ignored a cancel that followed its start](running-erasure-ignores-cancel.md)
- [A `running` fact made a healthy service lag for ever](running-fact-makes-healthy-service-lag.md)
- [The status said safe beside a lost disk or a cut link](safe-beside-unqueried-node-or-cut-link.md)
- [The status called one copy safe, and four of five voters unsafe](safe-status-with-one-copy.md)
- [The status said safe while missing objects were uploaded again](safe-while-objects-are-restored.md)
- [The status was safe while only one node reached the bucket](safe-with-bucket-on-one-node.md)
- [One disk that was emptied twice stopped a group for ever](same-disk-emptied-twice.md)
- [A scale-down at a low rate was inconclusive](scale-down-at-low-rate-is-inconclusive.md)
- [A scale-down hid later harm](scale-down-hides-later-harm.md)
- [The scrub verified the page cache](scrub-reads-page-cache.md)
- [A second loss of a returned object refused resends](second-loss-blocks-resends.md)
- [The successor of a trial cluster deleted the objects of the running original](second-restore-deletes-running-cluster.md)
- [A spread batch was stored again when its retry had a watermark](senders-agent-retry-of-spread-batch.md)
- [A JSON retry across the upgrade was stored twice or got 409](senders-json-retry-across-upgrade.md)
- [A numbered batch was stored in another sender's stream](senders-unnamed-stream-takes-other-sender.md)
- [`max_series` blocked all metrics of an agent](series-limit-blocks-agent.md)
- [A series named `remote_write_metadata` was invisible in PromQL](series-named-remote-write-metadata-is-invisible.md)
- [The services list lost an ongoing incident](services-list-loses-ongoing-incident.md)
- [Two rules took a shard's outage for silence](shard-outage-completes-idle-origins.md)
- [A shard without a quorum failed the reads of all tenants](shard-without-quorum-fails-all-reads.md)
- [A short alert never paged while its group caught up](short-alert-is-lost-in-catch-up.md)
- [A bucket outage of 2 s failed a cold read that was under way](short-outage-fails-running-cold-read.md)
- [An alert that fired in a short stall never paged](short-stall-loses-page.md)
- [Expired spans discard a baseline of metrics](shortest-retention-cuts-baseline.md)
- [Sign-in failed with three valid provider settings](sign-in-fails-with-valid-providers.md)
- [A sign-out revoked nothing on a restarted node, and a restore forgot it](sign-out-is-forgotten.md)
- [A slow but working bucket failed cold queries](slow-bucket-fails-cold-reads.md)
- [One stopped clock became the cluster time after downtime](slow-clock-sets-time-after-downtime.md)
- [A leader with a slow clock rejected current records after downtime](slow-leader-rejects-after-downtime.md)
- [A shutdown could take over 8 s](slow-shutdown.md)
- [A bucket that was slower after an outage stayed unreadable](slower-bucket-prolongs-outage.md)
- [An upgrade left an incident open, and two edits resolved an alert](small-alert-cases.md)
- [Small differences from Loki and Jaeger](small-differences-from-loki-and-jaeger.md)
- [A small stall during a scale-out counted as a replacement](small-stall-during-scale-out-is-missed.md)
- [A snapshot after an outage of the catalog stated no delay](snapshot-after-catalog-outage-states-no-delay.md)
- [Three small cases of reads under a snapshot](snapshot-read-small-cases.md)
- [Many tenants with occasional spread batches prevented every restore point](sparse-tenants-block-restore-points.md)
- [One 429 every 40 s made a healthy tenant inconclusive](sporadic-refusals-stop-coverage.md)
- [A spread batch overtook earlier acknowledged ones](spread-batch-overtakes-earlier-batch.md)
- [A spread batch overtook single-host and numbered ones](spread-batch-overtakes-single-host-batch.md)
- [A host stayed silent because of a gateway that had never carried it](spread-origins-of-several-gateways-stay-silent.md)
- [A staleness marker made native aggregates NaN](staleness-marker-makes-aggregates-nan.md)
- [One request with staleness markers blocked a node's ingest](staleness-markers-block-node-ingest.md)
- [The check for stalled instances refused investigations of churning fleets](stall-check-is-quadratic.md)
- [Instances that stalled as others started counted as replaced](stall-during-scale-out.md)
- [An Alertmanager that did not answer delayed the pages of the other](stalled-alertmanager-delays-the-other.md)
- [One stalled disk blocked the flushes of all nodes](stalled-disk-blocks-all-flushes.md)
- [A live host's stalled logs counted as a scale-down](stalled-logs-count-as-scale-down.md)
- [A stalled merge could write values after an erasure](stalled-merge-writes-unmasked.md)
- [A starting node accepted a revoked token](starting-node-accepts-revoked-token.md)
- [A starting node panicked in the scan of an erasure](starting-node-panics-in-erasure-scan.md)
- [A starting node dropped webhooks and sign-outs, and stored unmasked audit records](starting-node-trusts-empty-catalog.md)
- [The status was safe one failure before all reads stopped](status-ignores-catalog-quorum.md)
- [The status ignored expired parts that a pin reads](status-ignores-pinned-parts.md)
- [The status named only one of two awaited nodes](status-names-one-awaited-node.md)
- [A Go `Stream` of a host with an unusual name lost its source](stream-of-non-ascii-host.md)
- [Suspected losses that did not occur](suspected-storage-losses.md)
- [A node that was being cut off suspended voters before witnesses that it could not reach](suspension-with-unreachable-witnesses.md)
- [A table printed the aggregate in the group's column](table-mixes-group-and-aggregate.md)
- [Log text could reverse its line in a terminal or a report](text-reverses-its-line.md)
- [The store's own refusals counted as the senders' silence](throttled-collector-completes-windows.md)
- [Lost objects stopped all cold writes and backups](tiers-lost-objects-block-cold-tier.md)
- [The first upgraded node could commit an object under a mistyped prefix](tiers-mistyped-prefix-during-upgrade.md)
- [A restore refused, and then deleted, the only current backup](tiers-restore-discards-resumed-cluster.md)
- [A header that TLS ended got 400](tls-close-within-a-header-gets-400.md)
- [A token stayed valid after a sign-out](token-outlives-sign-out.md)
- [A sender with a sign-in token got 503 without the catalog](token-sender-needs-catalog.md)
- [Three seconds of EIO made intact nodes discard their state](transient-read-error-discards-node.md)
- [A trial restore could delete the objects of a running cluster](trial-restore-deletes-production-objects.md)
- [A trial restore deleted the objects of a cluster that was only down](trial-restore-of-unresponsive-cluster.md)
- [A truncated object was reported as an outage of the bucket](truncated-object-unreported.md)
- [A truncated value kept its prefix](truncated-value-is-not-masked.md)
- [Two late counter points made a gap of days](two-late-points-block-investigations.md)
- [Two nodes without a route to the bucket failed half of all cold reads](two-nodes-without-a-bucket-fail-cold-reads.md)
- [A chart dipped when one of several counters was reset](ui-counter-reset-halves-rate.md)
- [Charts and evidence merged counters that differ only in their resource or scope](ui-counter-streams-of-one-process.md)
- [The pages of Coverage lost or leaked their snapshot](ui-coverage-pages-lose-their-pin.md)
- [A chart spread a burst over the idle time before it](ui-delta-without-interval.md)
- [A draft moved to another tenant's incident, and a sent note was stored twice](ui-draft-crosses-tenants.md)
- [The web UI showed 0/s for a busy service](ui-long-ranges-omit-newest-step.md)
- [The web UI lost a typed note](ui-loses-typed-note.md)
- [The explorer read `<>` as `<`](ui-not-equal-operator.md)
- [The web UI omitted recorded changes](ui-omits-changes.md)
- [The web UI repeated rows after a cursor had expired](ui-pages-repeat-rows.md)
- [A reload during an update stored a note twice](ui-reload-stores-note-twice.md)
- [A search for a trace ID or with other quotation marks found nothing](ui-search-finds-nothing.md)
- [Services showed figures of other times](ui-shows-figures-of-other-times.md)
- [Small errors of the web UI](ui-small-cases.md)
- [Unnoticed corruption and a lost machine lose rows](undetected-corruption-and-lost-node.md)
- [Copies from before `finalize-upgrade` overwrote the original's objects](unfinalized-copies-overwrite-objects.md)
- [A recovery before `finalize-upgrade` doubled resends](unfinalized-recovery-doubles-resends.md)
- [Unlisted objects stayed for ever on a shared prefix](unlisted-objects-on-shared-prefix.md)
- [An export without a snapshot was aborted after 2 minutes](unpinned-export-aborts-after-two-minutes.md)
- [An unread stamp was overwritten, and an old disk lost batches](unread-stamp-is-overwritten.md)
- [A batch with a long backoff was never recognized as a retry](unseen-attempts-hide-retries.md)
- [A stored record without a time was reported as rejected](untimed-row-of-former-route-is-rejected.md)
- [Files that a restarted node had not verified were not reported](unverified-files-not-reported.md)
- [The upgrade to 0.3.0 changed the derived source](upgrade-changes-derived-source.md)
- [Replicas converted the state of 0.2.0 differently](upgrade-changes-pinned-coverage.md)
- [The upgrade from 0.3.0 deleted reports without a grace period](upgrade-deletes-reports.md)
- [The upgrade from 0.2.0 made a lagging source idle](upgrade-forgets-lagging-source.md)
- [`usage` omitted logs that were still readable](usage-precedes-expiry.md)
- [Selected values stayed in SQL, CSV, HTML and links](values-escape-in-sql-csv-html-and-links.md)
- [Lines of a values file silently matched nothing](values-file-lines-are-not-erased.md)
- [The webhook opened incidents for heartbeats and for other tenants](webhook-opens-incident-for-heartbeat.md)
- [Hosts stayed silent after both of their gateways began to declare watermarks](windows-balanced-gateways-and-late-gaps.md)
- [A window was complete while its errors waited in a Collector's queue](windows-collector-queue-behind-429.md)
- [The heartbeats of idle agents chained separate refusals](windows-idle-agents-chain-refusals.md)
- [The series of rules hid whether a target had ended](windows-prometheus-cases.md)
- [A write before `admin restore` hid or doubled restored state](write-before-restore-hides-restored-state.md)
- [Wrong clocks at `admin init` deleted all data, or stopped retention](wrong-clocks-at-creation.md)
