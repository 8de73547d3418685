# Prometheus alert rules.
groups:
  - name: epochstore
    rules:
      - alert: EpochstoreNodeDown
        expr: max(epochstore_nodes_down) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes send no heartbeats."
          description: "Restart or replace the nodes."
      - alert: EpochstoreNodeFailing
        expr: epochstore_node_failing == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log, has a damaged one, or is reached by no other node."
          description: "epochstore admin status has the reason."
      - alert: EpochstoreNodeDegraded
        expr: max by (name, reason) (epochstore_node_degraded) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} is degraded: {{ $labels.reason }}."
          description: "Other nodes have taken its work. Remove the cause, or replace the machine."
      - alert: EpochstoreCredentialsFailing
        expr: epochstore_credentials_failing == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot load its keys file or a certificate file, or a certificate has expired."
          description: "epochstore admin status has the reason."
      - alert: EpochstoreAuditFailing
        expr: epochstore_audit_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot spool or store its audit records."
          description: "epochstore admin status has the reason."
      - alert: EpochstoreIdentityProviderDown
        expr: epochstore_identity_provider_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the identity provider."
          description: "API keys and issued tokens work, but sign-ins can fail."
      - alert: EpochstoreScrapeFailing
        expr: up == 0 and on (job) epochstore_catalog_up
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped, so none of its own alerts can fire."
          description: "If it runs, check its keys file and its TLS certificate. Prometheus's targets page has the error."
      - alert: EpochstoreCatalogUnavailable
        expr: epochstore_catalog_up == 0 or absent(epochstore_catalog_up)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ or $labels.instance \"Every node\" }} is without the catalog, and serves no reads."
          description: "Start the nodes that are down. /ready says what a running node waits for."
      - alert: EpochstoreUnderReplicated
        expr: max(epochstore_under_replicated) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups and parts lack a replica or copy."
          description: "Start or replace the nodes that are down, and check that a spare node with the role has disk space. Restart nothing until this ends."
      - alert: EpochstoreEpochStalled
        expr: epochstore_epoch_age_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} receives no new epochs."
          description: "Bring back a majority of the catalog's voters, or repair the network."
      - alert: EpochstoreShardStale
        expr: min(epochstore_oldest_shard_report_age_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A shard has not reported for {{ $value | humanizeDuration }}."
          description: "Bring back a majority of its voters, which epochstore admin status --json lists."
      - alert: EpochstoreIngestRefused
        expr: sum by (code) (rate(epochstore_ingest_refusals_total[5m])) > 0.01 * scalar(sum(rate(epochstore_ingest_batches_total[5m])) or vector(0))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the batches are refused with code {{ $labels.code }}."
          description: "Raise the tenant's limit or add nodes."
      - alert: EpochstoreFlushFailing
        expr: rate(epochstore_shard_flush_failures_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Flushes fail on {{ $labels.instance }}."
          description: "Look for full disks in epochstore admin status."
      - alert: EpochstoreMoverBacklog
        expr: min_over_time(sum(epochstore_tier_backlog_bytes)[30m:1m]) > 600 * sum(rate(epochstore_shard_flushed_bytes_total[30m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The mover's backlog has exceeded 10 minutes of ingest for half an hour."
          description: "Check the object store, and then CPU."
      - alert: EpochstoreDiskFull
        expr: epochstore_tier_disk_used_bytes > 0.85 * epochstore_tier_disk_capacity_bytes or epochstore_disk_full == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, or its part files fill over 85% of their capacity."
          description: "Check the object store. If pinned_only_bytes is large, see epochstore admin snapshots."
      - alert: EpochstoreDamagedCopies
        expr: increase(epochstore_tier_damaged_copies_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a damaged part file."
          description: "The copy is repaired from another file or the object. Replace the disk if this recurs."
      - alert: EpochstoreDamagedObjects
        expr: epochstore_damaged_objects > 0 or increase(epochstore_tier_damaged_objects_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a missing or corrupt object. Its log names the key."
          description: "Find the key in the log, and restore it from a version or replica of the bucket."
      - alert: EpochstoreBackupFailing
        expr: epochstore_tier_backup_failing == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot back up the catalog, and deletes no object."
          description: "epochstore admin status has the reason."
      - alert: EpochstoreObjectStoreDown
        expr: epochstore_object_store_up == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the object store."
          description: "epochstore admin status has the error."
      - alert: EpochstoreObjectStoreUnset
        expr: >-
          (epochstore_catalog_up unless on (job, instance) epochstore_object_store_up)
          and on (job) (epochstore_object_store_up or epochstore_tier_files{tier="cold"} > 0 or epochstore_object_files > 0)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no object_store.url, but its cluster uses a bucket."
          description: "Set it and restart the node. Until then, moves to the cold tier and backups can stop."
