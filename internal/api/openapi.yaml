openapi: 3.0.3
info:
  title: epochstore
  version: "1"
  description: >
    The native API. Paths under /api/v1/admin/ need a key or a token with the admin scope, and all others the read scope.
    For a user, or on a cluster without keys, the header X-Scope-OrgID selects the tenant. Ingest and the Prometheus, Loki and
    Jaeger APIs follow their own specifications.
security:
  - key: []
paths:
  /api/v1/admin/audit:
    get:
      operationId: listAuditRecords
      summary: List who has read or changed what, newest first
      parameters:
        - {name: start, in: query, schema: {type: string}}
        - {name: end, in: query, schema: {type: string}, description: "Exclusive. For the next page, next_end."}
        - {name: principal, in: query, schema: {type: string}, description: A name or a subject.}
        - {name: tenant, in: query, schema: {type: string}}
        - {name: route, in: query, schema: {type: string}, description: A substring.}
        - {name: search, in: query, schema: {type: string}, description: "A substring of url, body or error."}
        - {name: min_status, in: query, schema: {type: integer}}
        - {name: min_response_bytes, in: query, schema: {type: integer, format: int64}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 1000}}
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  next_end: {type: string, format: date-time}
                  records:
                    type: array
                    items:
                      type: object
                      required: [id, time, node, outcome]
                      properties:
                        id: {type: string}
                        time: {type: string, format: date-time}
                        node: {type: string}
                        outcome: {type: string, enum: [completed, aborted, started, omitted]}
                        kind: {type: string, enum: [key, user]}
                        principal: {type: string}
                        subject: {type: string}
                        tenant: {type: string}
                        remote_address: {type: string}
                        forwarded_for: {type: string}
                        route: {type: string}
                        url: {type: string}
                        body: {type: string}
                        snapshot: {type: string}
                        status: {type: integer}
                        error: {type: string}
                        response_bytes: {type: integer, format: int64}
                        duration_ms: {type: integer, format: int64}
                        omitted_count: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/sign-in:
    get:
      operationId: getIdentityProvider
      summary: Name the identity provider and the public client with which programs sign in
      security: []
      responses:
        '200':
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {issuer: {type: string}, client_id: {type: string}, scopes: {type: array, items: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/snapshots:
    get:
      operationId: listSnapshots
      summary: List the tenant's pinned snapshots, oldest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, format: int64}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/SnapshotPage'}}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createSnapshot
      summary: Pin the newest epoch for one lease
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/SnapshotRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Snapshot'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/snapshots/{id}:
    get:
      operationId: getSnapshot
      summary: Describe a snapshot
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Snapshot'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: releaseSnapshot
      summary: Release a snapshot
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/snapshots/{id}/coverage:
    get:
      operationId: listStreams
      summary: List how far each stream has got
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: service, in: query, schema: {type: string}}
        - {name: signal, in: query, schema: {$ref: '#/components/schemas/Signal'}}
        - {name: source, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, format: int64}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/StreamPage'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/origins:
    get:
      operationId: listOrigins
      summary: List how far each instance has delivered each signal, the most delayed first
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
        - {name: service, in: query, schema: {type: string}}
        - {name: signal, in: query, schema: {$ref: '#/components/schemas/Signal'}}
        - {name: search, in: query, schema: {type: string}, description: Part of the service or the instance.}
        - {name: state, in: query, schema: {type: string}, description: Comma-separated states.}
        - {name: limit, in: query, schema: {type: integer, format: int64}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/OriginPage'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/lifecycle:
    post:
      operationId: reportLifecycle
      summary: State which instances run, and which have ended
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/LifecycleRequest'}}}}
      responses:
        '200': {description: New snapshots have the facts., content: {application/json: {schema: {$ref: '#/components/schemas/LifecycleResult'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/query:
    post:
      operationId: runQuery
      summary: List or aggregate records
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/Query'}}}}
      responses:
        '200':
          description: Success.
          headers:
            X-Coverage: {schema: {type: string, enum: [complete, estimated, not_yet_due, unaccounted, lagging, lost, expired, unknown]}}
            X-Covered-Through: {schema: {type: string, format: date-time}}
          content: {application/json: {schema: {$ref: '#/components/schemas/QueryResult'}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/compare:
    post:
      operationId: compareRecords
      summary: Rank what distinguishes a selection from a baseline
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/ComparisonRequest'}}}}
      responses:
        '200':
          description: Success.
          headers:
            X-Coverage: {schema: {type: string, enum: [complete, estimated, not_yet_due, unaccounted, lagging, lost, expired, unknown]}}
            X-Covered-Through: {schema: {type: string, format: date-time}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Comparison'}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/export:
    post:
      operationId: exportQuery
      summary: Stream all rows of a query
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
        - {name: format, in: query, schema: {type: string, enum: [jsonl, csv, parquet, otlp]}}
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/Query'}}}}
      responses:
        '200': {description: Success., content: {application/jsonl: {}, text/csv: {}, application/vnd.apache.parquet: {}, application/x-protobuf: {}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/changes:
    post:
      operationId: recordChange
      summary: Store a change as a log record
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ChangeRequest'}}}}
      responses:
        '200': {description: The record is durable., content: {application/json: {schema: {$ref: '#/components/schemas/ChangeReceipt'}}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listChanges
      summary: List the changes in at most 7 days, by default the last hour, the newest first
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
        - {name: start, in: query, schema: {$ref: '#/components/schemas/Time'}}
        - {name: end, in: query, schema: {$ref: '#/components/schemas/Time'}}
        - {name: service, in: query, schema: {type: array, maxItems: 256, items: {type: string}}}
        - name: kind
          in: query
          description: "Default: all but message, without periodic changes."
          schema: {type: array, items: {$ref: '#/components/schemas/ChangeKind'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 200}}
      responses:
        '200':
          description: Success. The coverage is that of the logs of all services.
          headers:
            X-Coverage: {schema: {type: string, enum: [complete, estimated, not_yet_due, unaccounted, lagging, lost, expired, unknown]}}
            X-Covered-Through: {schema: {type: string, format: date-time}}
          content: {application/json: {schema: {$ref: '#/components/schemas/ChangeList'}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/services:
    get:
      operationId: getOverview
      summary: Get the request and log counts of services over time, the most harmed first
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
        - {name: start, in: query, schema: {$ref: '#/components/schemas/Time'}}
        - {name: end, in: query, schema: {$ref: '#/components/schemas/Time'}}
        - {name: step, in: query, schema: {type: string}}
        - {name: service, in: query, schema: {type: array, items: {type: string}}}
        - {name: search, in: query, schema: {type: string}, description: Part of the name.}
        - {name: offset, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Overview'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/services/names:
    get:
      operationId: listServiceNames
      summary: List the services that have records
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
        - {name: start, in: query, schema: {$ref: '#/components/schemas/Time'}}
        - {name: end, in: query, schema: {$ref: '#/components/schemas/Time'}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/ServiceNames'}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/usage:
    get:
      operationId: getUsage
      summary: Get the retention and the stored bytes of each signal, and those of the largest services
      parameters:
        - {name: service, in: query, schema: {type: array, items: {type: string}}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 100}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/TenantUsage'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/investigations:
    post:
      operationId: investigate
      summary: Run and store an investigation
      parameters:
        - {$ref: '#/components/parameters/SnapshotParameter'}
        - {$ref: '#/components/parameters/SnapshotHeader'}
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/InvestigationRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Investigation'}}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listInvestigations
      summary: List stored investigations, newest first
      parameters:
        - {name: search, in: query, schema: {type: string}, description: Words that the entry must contain.}
        - {name: before, in: query, schema: {$ref: '#/components/schemas/Time'}}
        - {name: limit, in: query, schema: {type: integer, format: int64}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/InvestigationList'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/investigations/{id}:
    get:
      operationId: getInvestigation
      summary: Get a stored investigation
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Investigation'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/investigations/{id}/markdown:
    get:
      operationId: exportInvestigation
      summary: Get a stored investigation as Markdown
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {text/markdown: {}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/alertmanager:
    post:
      operationId: receiveAlerts
      summary: Add the alerts of an Alertmanager webhook to incidents, and return their IDs and investigations
      requestBody: {content: {application/json: {schema: {type: object, additionalProperties: true}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {type: object, additionalProperties: true}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/incidents:
    get:
      operationId: listIncidents
      summary: List incidents, the newest first
      parameters:
        - {name: before, in: query, schema: {type: integer}, description: Selects lower IDs.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 50}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/IncidentList'}}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: createIncident
      summary: Open an incident, with a title or a report
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IncidentUpdate'}}}}
      responses:
        '200': {description: The incident is durable., content: {application/json: {schema: {$ref: '#/components/schemas/Incident'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/incidents/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
    get:
      operationId: getIncident
      summary: Get an incident, or the one into which it was merged
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Incident'}}}}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: updateIncident
      summary: Change an incident. Its timeline keeps every change.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IncidentUpdate'}}}}
      responses:
        '200': {description: The change is durable., content: {application/json: {schema: {$ref: '#/components/schemas/Incident'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/incidents/{id}/markdown:
    parameters:
      - {name: id, in: path, required: true, schema: {type: integer, minimum: 1}}
    get:
      operationId: exportIncident
      summary: Get one page with the impact, cause, timeline and links
      responses:
        '200': {description: Success., content: {text/markdown: {}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/rule-files:
    get:
      operationId: listRuleFiles
      summary: List the rule files. /prometheus/api/v1/rules has the state of their rules.
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/RuleFileList'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/rule-files/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, maxLength: 200}}
    put:
      operationId: putRuleFile
      summary: Create or replace a rule file. It needs the scopes read and ingest.
      parameters:
        - {name: language, in: query, schema: {type: string, enum: [promql, logql]}, description: "Default: detected."}
      requestBody: {required: true, content: {application/yaml: {}}}
      responses:
        '200': {description: The file is durable., content: {application/json: {schema: {$ref: '#/components/schemas/RuleFile'}}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: getRuleFile
      summary: Get the bytes of a rule file
      responses:
        '200': {description: Success., content: {application/yaml: {}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteRuleFile
      summary: Delete a rule file, which ends its series and resolves its alerts. It needs the scopes read and ingest.
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/status:
    get:
      operationId: getStatus
      summary: Describe the cluster
      description: Tier bytes count one copy of each live part. under_replicated counts the shards and the catalog with fewer than three voters, and the parts with neither an object nor two copies, on nodes that are up and not failing. A node's replicas include that of the catalog.
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/init:
    post:
      operationId: initializeCluster
      summary: Create the cluster
      description: Until the shards are placed, another call replaces both counts. After that it gets 409.
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/InitRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/shards:
    post:
      operationId: addShards
      summary: Start to raise the number of shards
      description: The status shows the progress. Until it ends, another count gets 409.
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/ShardCount'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/ShardCount'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/erasures:
    post:
      operationId: startErasure
      summary: Start to mask values in all stored data of a tenant, irreversibly
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ErasureRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Erasure'}}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listErasures
      summary: List the erasures of all tenants, oldest first
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/ErasureList'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/erasures/preview:
    post:
      operationId: previewErasure
      summary: Count the rows that an erasure would mask
      description: The response follows the scan of all selected rows.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ErasureRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/ErasurePreview'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/erasures/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getErasure
      summary: Get the progress of an erasure
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Erasure'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/erasures/{id}/revoke-snapshots:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      operationId: revokeErasureSnapshots
      summary: End the snapshots that an erasure waits for
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Erasure'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/erasures/{id}/cancel:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    post:
      operationId: cancelErasure
      summary: End the scan of an erasure, or on a second call its later phases; masked rows stay so
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Erasure'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/compact:
    post:
      operationId: compact
      summary: Flush, merge and relocate everything acknowledged so far
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/retire:
    post:
      operationId: retire
      summary: Stop waiting for a source, host or instance that is gone
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/RetireRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Retirement'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/caches:
    delete:
      operationId: clearCaches
      summary: Empty the caches of the node that receives the request
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/snapshots:
    get:
      operationId: listAllSnapshots
      summary: List the pinned snapshots of all tenants
      parameters:
        - {name: tenant, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, format: int64}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/SnapshotPage'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/snapshots/{tenant}/{id}:
    delete:
      operationId: releaseTenantSnapshot
      summary: Release a snapshot of any tenant
      parameters:
        - {name: tenant, in: path, required: true, schema: {type: string}}
        - {name: tenant, in: query, description: "Replaces the path's tenant, for the names `.`, `..` and `/`.", schema: {type: string}}
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/nodes/{name}/drain:
    post:
      operationId: drainNode
      summary: Move a node's replicas and copies to other nodes
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: cancelDrain
      summary: Cancel the draining of a node
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/nodes/{name}:
    delete:
      operationId: removeNode
      summary: Remove a drained or lost node
      description: 409 while the node holds a replica or a required copy.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/nodes/{name}/lost:
    post:
      operationId: declareLost
      summary: Give up the disk of an unreachable node, and remove the node
      description: 409 if the node runs, if a shard or the catalog would lose its majority, or if the node has the last copy of a part.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: abandon_data, in: query, description: Give up the last copies., schema: {type: boolean}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/recover:
    post:
      operationId: recover
      summary: Describe or run the restart of the groups that lost nodes have left without a majority
      description: It needs no leader of the catalog. 409 if a named node runs, or if another that can have newer data does not.
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/RecoveryRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Recovery'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/finalize-upgrade:
    post:
      operationId: finalizeUpgrade
      summary: Raise the cluster version to that of the release on all nodes
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/tenants/{tenant}/redaction:
    parameters: [{name: tenant, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getRedaction
      summary: Get the redaction rules of a tenant
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Redaction'}}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: setRedactionRules
      summary: Replace the redaction rules of a tenant
      parameters:
        - name: expected_revision
          in: query
          description: The revision that was read, or 0 for none. If the rules have changed since, the status is 409.
          schema: {type: integer, minimum: 0}
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/Redaction'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Redaction'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/redaction:
    get:
      operationId: getOwnRedaction
      summary: Get the redaction rules and their key, as an agent does with its ingest key
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/Redaction'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/backup:
    post:
      operationId: backUpCatalog
      summary: Back up every acknowledged batch to the object store
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/BackupResult'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/restore:
    post:
      operationId: restoreCatalog
      summary: Adopt the newest backup of an earlier cluster
      requestBody: {content: {application/json: {schema: {$ref: '#/components/schemas/RestoreRequest'}}}}
      responses:
        '200': {description: Success., content: {application/json: {schema: {$ref: '#/components/schemas/RestoreResult'}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/admin/start-empty:
    post:
      operationId: startEmpty
      summary: Let a new cluster take writes without restoring the backup in its bucket
      responses:
        '200': {description: Success., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v1/openapi.yaml:
    get:
      operationId: getDescription
      summary: Get this description
      security: []
      responses:
        '200': {description: Success., content: {application/yaml: {}}}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    key: {type: http, scheme: bearer}
  parameters:
    SnapshotParameter: {name: snapshot, in: query, schema: {type: string}, description: "Without a snapshot, the newest epoch is read."}
    SnapshotHeader: {name: X-Snapshot-Id, in: header, schema: {type: string}}
  responses:
    Error:
      description: 429 and 503 are retryable and have Retry-After. 404 is an unknown ID, and 410 an ended snapshot.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Time: {type: string, description: "RFC 3339. Inputs also accept a UTC time without a zone, a Unix time, now, and offsets such as -15m."}
    Signal: {type: string, enum: [metrics, traces, logs]}
    Kind: {type: string, enum: [release, host, attribute, dependency, resource, traffic, service]}
    Verdict: {type: string, enum: [cause_found, no_anomaly, inconclusive]}
    Redaction:
      type: object
      additionalProperties: false
      required: [rules]
      properties:
        revision: {type: integer, description: Changes with the rules.}
        key: {type: string, format: byte, description: The secret of the hashes in masked labels.}
        rules:
          type: array
          maxItems: 64
          items:
            type: object
            additionalProperties: false
            properties:
              name: {type: string}
              pattern: {type: string, description: "RE2. Each match is masked, or only its groups (?P<value>...)."}
              luhn: {type: boolean, description: "Limits pattern to matches that pass the Luhn check. Alone, it selects card numbers."}
              attribute: {type: string, description: A key whose whole value is masked.}
    Empty:
      type: object
      additionalProperties: false
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: '#/components/schemas/ErrorDetails'}
    IncidentUpdate:
      type: object
      additionalProperties: false
      properties:
        title: {type: string, maxLength: 200}
        note: {type: string, maxLength: 10000}
        report: {type: string, maxLength: 200, description: "The ID of an investigation to add."}
        confirmed_cause: {type: string, maxLength: 10000}
        status: {type: string, enum: [open, closed]}
        hold: {type: string, maxLength: 200, description: "How long to keep the snapshot of the findings, up to 30d. 0s ends the hold. Only the scope admin ends or shortens one."}
        author: {type: string, maxLength: 200}
        request_id: {type: string, maxLength: 200, description: "A retry with the same value takes effect once."}
    IncidentSummary:
      type: object
      additionalProperties: false
      required: [id, title, status, created_at]
      properties:
        id: {type: integer}
        title: {type: string}
        status: {type: string, enum: [open, resolved, closed]}
        created_at: {$ref: '#/components/schemas/Time'}
        likely_cause: {type: string}
        confirmed_cause: {type: string}
    IncidentList:
      type: object
      additionalProperties: false
      required: [incidents]
      properties:
        incidents: {type: array, items: {$ref: '#/components/schemas/IncidentSummary'}}
    Incident:
      type: object
      additionalProperties: false
      required: [id, title, status, created_at, alerts, reports, timeline]
      properties:
        id: {type: integer}
        title: {type: string}
        status: {type: string, enum: [open, resolved, closed]}
        created_at: {$ref: '#/components/schemas/Time'}
        likely_cause: {type: string}
        confirmed_cause: {type: string}
        alerts: {type: array, items: {$ref: '#/components/schemas/IncidentAlert'}, description: "The latest episode of each name and service."}
        earlier_alerts: {type: array, items: {$ref: '#/components/schemas/IncidentAlert'}, description: "Their earlier episodes."}
        reports: {type: array, items: {$ref: '#/components/schemas/IncidentReport'}}
        findings: {$ref: '#/components/schemas/IncidentFindings'}
        other_findings: {type: array, items: {$ref: '#/components/schemas/IncidentFindings'}, description: "Of earlier episodes and of other alerts."}
        timeline: {type: array, items: {$ref: '#/components/schemas/IncidentEvent'}}
        held_snapshot: {type: string}
        held_until: {$ref: '#/components/schemas/Time'}
    IncidentAlert:
      type: object
      additionalProperties: false
      required: [name, labels, starts_at]
      properties:
        name: {type: string}
        service: {type: string}
        labels: {type: string}
        summary: {type: string}
        query: {type: string}
        starts_at: {$ref: '#/components/schemas/Time'}
        ends_at: {$ref: '#/components/schemas/Time'}
        cause: {type: string}
        report: {type: string}
    IncidentReport:
      type: object
      additionalProperties: false
      required: [id, added_at, verdict]
      properties:
        id: {type: string}
        added_at: {$ref: '#/components/schemas/Time'}
        service: {type: string}
        verdict: {$ref: '#/components/schemas/Verdict'}
    IncidentFindings:
      type: object
      additionalProperties: false
      required: [report, snapshot, summary]
      properties:
        report: {type: string}
        snapshot: {type: string}
        summary: {type: string}
        current: {$ref: '#/components/schemas/Window'}
        cause_service: {type: string}
        held_until: {$ref: '#/components/schemas/Time'}
        probability: {type: number}
        detail: {type: string}
        other_causes: {type: array, items: {type: string}}
        impact: {type: array, items: {type: string}}
        gaps: {type: array, items: {type: string}}
    IncidentEvent:
      type: object
      additionalProperties: false
      required: [time, kind, text]
      properties:
        time: {$ref: '#/components/schemas/Time'}
        kind: {type: string, enum: [finding, alert, note, cause, update]}
        author: {type: string}
        text: {type: string}
    RuleFile:
      type: object
      additionalProperties: false
      required: [name, updated_at, group_count, rule_count]
      properties:
        name: {type: string}
        language: {type: string, enum: [promql, logql]}
        updated_at: {$ref: '#/components/schemas/Time'}
        group_count: {type: integer}
        rule_count: {type: integer}
    RuleFileList:
      type: object
      additionalProperties: false
      required: [files]
      properties:
        files: {type: array, items: {$ref: '#/components/schemas/RuleFile'}}
    ErrorDetails:
      type: object
      additionalProperties: false
      required: [code, message, retryable]
      properties:
        code: {type: string}
        message: {type: string}
        retryable: {type: boolean}
    Window:
      type: object
      additionalProperties: false
      required: [start, end]
      properties:
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
    SnapshotRequest:
      type: object
      additionalProperties: false
      properties:
        commit_tokens: {type: array, items: {type: string}, description: "X-Commit-Token values of batches that the snapshot must include."}
    Snapshot:
      type: object
      additionalProperties: false
      required: [id, epoch, sealed_at, expires_at]
      properties:
        id: {type: string}
        epoch: {type: integer, format: int64}
        sealed_at: {$ref: '#/components/schemas/Time'}
        expires_at: {$ref: '#/components/schemas/Time'}
    SnapshotPage:
      type: object
      additionalProperties: false
      required: [snapshots, next_cursor]
      properties:
        snapshots: {type: array, items: {$ref: '#/components/schemas/ListedSnapshot'}}
        next_cursor: {type: string}
    ListedSnapshot:
      type: object
      additionalProperties: false
      required: [id, epoch, sealed_at, expires_at, tenant]
      properties:
        id: {type: string}
        epoch: {type: integer, format: int64}
        sealed_at: {$ref: '#/components/schemas/Time'}
        expires_at: {$ref: '#/components/schemas/Time'}
        tenant: {type: string}
    Stream:
      type: object
      additionalProperties: false
      required: [source, session, signal, services, sequence, watermark, watermark_kind, newest_record_time, state, late_records]
      properties:
        source: {type: string}
        session: {type: string}
        signal: {$ref: '#/components/schemas/Signal'}
        services: {type: array, items: {type: string}}
        sequence: {type: integer, format: int64}
        watermark: {$ref: '#/components/schemas/Time'}
        watermark_kind: {type: string, enum: [declared, estimated]}
        newest_record_time: {$ref: '#/components/schemas/Time'}
        state: {type: string, enum: [current, lagging, stale, closed]}
        late_records: {type: integer, format: int64}
    StreamPage:
      type: object
      additionalProperties: false
      required: [streams, next_cursor]
      properties:
        streams: {type: array, items: {$ref: '#/components/schemas/Stream'}}
        next_cursor: {type: string}
    Origin:
      type: object
      additionalProperties: false
      required: [service, instance, host, signal, state, watermark, watermark_kind, delay_seconds, covered_through]
      properties:
        service: {type: string}
        instance: {type: string}
        host: {type: string}
        signal: {$ref: '#/components/schemas/Signal'}
        state: {type: string, enum: [lagging, unaccounted, current, ended]}
        watermark: {$ref: '#/components/schemas/Time'}
        watermark_kind: {type: string, enum: [declared, estimated]}
        delay_seconds: {type: number}
        covered_through: {type: string, format: date-time, nullable: true}
    LifecycleRequest:
      type: object
      additionalProperties: false
      properties:
        facts:
          type: array
          maxItems: 10000
          items:
            type: object
            additionalProperties: false
            required: [instance, state]
            properties:
              instance: {type: string, description: "An instance, a host, a pod, POD/CONTAINER, or a source with watermarks."}
              state: {type: string, enum: [running, ended]}
              time: {$ref: '#/components/schemas/Time'}
    LifecycleResult:
      type: object
      additionalProperties: false
      required: [fact_count]
      properties:
        fact_count: {type: integer}
    OriginPage:
      type: object
      additionalProperties: false
      required: [origins, counts, next_cursor]
      properties:
        origins: {type: array, items: {$ref: '#/components/schemas/Origin'}}
        counts: {type: object, additionalProperties: {type: integer}, description: "By state, whatever the state filter."}
        next_cursor: {type: string}
    RetireRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
        tenant: {type: string, description: The default is the tenant of the request.}
    Retirement:
      type: object
      additionalProperties: false
      required: [stream_count, origin_count]
      properties:
        stream_count: {type: integer}
        origin_count: {type: integer}
    Filter:
      type: object
      additionalProperties: false
      required: [field, op]
      properties:
        field: {type: string}
        op: {type: string, enum: ["=", "!=", "<", "<=", ">", ">=", in, "not in", contains, regex, exists, sample]}
        value: {description: "A string, number or boolean; an array for in."}
    Aggregate:
      type: object
      additionalProperties: false
      required: [op]
      properties:
        op: {type: string, enum: [count, count_distinct, sum, min, max, avg, quantile, increase]}
        field: {type: string}
        q: {type: number, minimum: 0, maximum: 1}
        filter: {type: array, items: {$ref: '#/components/schemas/Filter'}, description: "Restricts this aggregate alone."}
    Query:
      type: object
      additionalProperties: false
      required: [signal]
      properties:
        snapshot: {type: string}
        signal: {$ref: '#/components/schemas/Signal'}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        filter: {type: array, items: {$ref: '#/components/schemas/Filter'}}
        group_by: {type: array, items: {type: string}}
        step: {type: string, description: "A duration."}
        aggregates: {type: array, items: {$ref: '#/components/schemas/Aggregate'}}
        fields: {type: array, items: {type: string}, description: "Restricts record rows to time and these fields."}
        order_by: {type: integer, minimum: 0, description: "The index of the aggregate that orders the groups, by default descending."}
        order: {type: string, enum: [asc, desc]}
        limit: {type: integer, format: int64, description: "For a query: 1,000 by default, at most 100,000."}
        cursor: {type: string}
    RecordSet:
      type: object
      additionalProperties: false
      properties:
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        filter: {type: array, items: {$ref: '#/components/schemas/Filter'}}
    ComparisonRequest:
      type: object
      additionalProperties: false
      required: [signal]
      properties:
        snapshot: {type: string}
        signal: {$ref: '#/components/schemas/Signal'}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        filter: {type: array, items: {$ref: '#/components/schemas/Filter'}}
        selection: {$ref: '#/components/schemas/RecordSet'}
        baseline: {$ref: '#/components/schemas/RecordSet'}
        limit: {type: integer, minimum: 1, maximum: 50}
    ComparedSet:
      type: object
      additionalProperties: false
      required: [start, end, count]
      properties:
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        filter: {type: array, items: {$ref: '#/components/schemas/Filter'}}
        count: {type: integer, format: int64}
    Difference:
      type: object
      additionalProperties: false
      required: [filter, selection_count, baseline_count, selection_share, baseline_share, score]
      properties:
        filter: {type: array, items: {$ref: '#/components/schemas/Filter'}}
        selection_count: {type: integer, format: int64}
        baseline_count: {type: integer, format: int64}
        selection_share: {type: number}
        baseline_share: {type: number}
        score: {type: number}
        aliases: {type: array, items: {$ref: '#/components/schemas/Filter'}}
    Comparison:
      type: object
      additionalProperties: false
      required: [snapshot, selection, baseline, differences]
      properties:
        snapshot: {type: string}
        selection: {$ref: '#/components/schemas/ComparedSet'}
        baseline: {$ref: '#/components/schemas/ComparedSet'}
        differences: {type: array, items: {$ref: '#/components/schemas/Difference'}}
    Rows: {type: array, items: {type: object, additionalProperties: true}, description: "Records keyed by field name or, with aggregates, objects with time, group and values."}
    QueryResult:
      type: object
      additionalProperties: false
      required: [snapshot, rows, next_cursor]
      properties:
        snapshot: {type: string}
        rows: {$ref: '#/components/schemas/Rows'}
        next_cursor: {type: string}
    ServiceSeries:
      type: object
      additionalProperties: false
      required: [service, requests, errors, mean_latency_ms, logs, error_logs]
      properties:
        service: {type: string}
        severity: {type: number}
        symptoms:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [kind, onset]
            properties:
              kind: {$ref: '#/components/schemas/SymptomKind'}
              onset: {$ref: '#/components/schemas/Time'}
        requests: {type: array, items: {type: integer, format: int64}}
        errors: {type: array, items: {type: integer, format: int64}}
        mean_latency_ms: {type: array, items: {type: number}}
        logs: {type: array, items: {type: integer, format: int64}}
        error_logs: {type: array, items: {type: integer, format: int64}}
        late_since: {$ref: '#/components/schemas/Time'}
    Overview:
      type: object
      additionalProperties: false
      required: [snapshot, start, step_seconds, services]
      properties:
        snapshot: {type: string}
        start: {$ref: '#/components/schemas/Time'}
        sealed_at: {$ref: '#/components/schemas/Time'}
        step_seconds: {type: integer, format: int64}
        services: {type: array, items: {$ref: '#/components/schemas/ServiceSeries'}}
        service_count: {type: integer, format: int64}
        unhealthy_count: {type: integer, format: int64}
        expired: {type: string}
    TenantUsage:
      type: object
      additionalProperties: false
      description: One copy of each current part, in any tier.
      required: [bytes, signals, services, service_count, sampled, unattributed_bytes]
      properties:
        bytes: {type: integer, format: int64}
        signals:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [signal, bytes, retention_seconds]
            properties:
              signal: {type: string, enum: [metrics, traces, logs]}
              bytes: {type: integer, format: int64}
              retention_seconds: {type: integer, format: int64}
              expired_before: {$ref: '#/components/schemas/Time'}
        services:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [service, bytes, metrics_bytes, traces_bytes, logs_bytes]
            properties:
              service: {type: string}
              bytes: {type: integer, format: int64}
              metrics_bytes: {type: integer, format: int64}
              traces_bytes: {type: integer, format: int64}
              logs_bytes: {type: integer, format: int64}
        service_count: {type: integer, description: Includes the services that are not listed.}
        sampled: {type: boolean, description: The bytes of services are estimated from a sample of the parts.}
        unattributed_bytes: {type: integer, format: int64, description: Of unreadable parts.}
    ServiceNames:
      type: object
      additionalProperties: false
      required: [names]
      properties:
        names: {type: array, items: {type: string}}
    InvestigationRequest:
      type: object
      additionalProperties: false
      properties:
        service: {type: string, description: "Where the symptom was seen. Without it, the whole tenant is searched."}
        symptom:
          type: object
          additionalProperties: false
          description: "Harm to explain: a rise in the share of the records that match filter, or a change of metric."
          properties:
            signal: {$ref: '#/components/schemas/Signal'}
            filter: {type: array, items: {$ref: '#/components/schemas/Filter'}}
            metric: {type: string}
            labels: {type: string, description: "PromQL matchers in braces, which select series of metric by their attributes."}
            ratio: {type: number, description: "The least change of metric that matters: 1.05 for a rise, or 0.95 for a fall."}
        alerts: {type: array, items: {type: string}, description: "The names of firing alerts, which exclude no_anomaly."}
        condition: {type: string, description: "The condition of alerts, which the result quotes."}
        current: {$ref: '#/components/schemas/Window'}
        baseline: {$ref: '#/components/schemas/Window'}
        baseline_offset: {type: string, description: "A duration by which the baseline precedes the current window."}
        snapshot: {type: string}
        max_wait: {type: string, description: "A duration for which to wait for the sources to cover the current window."}
        open_ended: {type: boolean, description: "Lets no_anomaly end the current window where records are not yet due. An end of now implies it."}
    ServiceVerdict:
      type: object
      additionalProperties: false
      required: [service, verdict, covered_through, waiting_for, unaccounted, unaccounted_count, earlier_share, missing_share]
      properties:
        service: {type: string}
        verdict: {$ref: '#/components/schemas/Verdict'}
        covered_through: {$ref: '#/components/schemas/Time'}
        waiting_for: {type: array, items: {type: string}, description: Instances whose missing records forbid no_anomaly.}
        unaccounted: {type: array, items: {type: string}, description: "Instances that have stopped sending, and are not known to have ended."}
        unaccounted_count: {type: integer}
        earlier_share: {type: number, description: "The most that those had of the service's traffic, from 0 to 1."}
        missing_share: {type: number, description: "The most that they can still have, unless the demand or their share has risen."}
        alerts: {type: array, items: {type: string}, description: "Names of firing alerts. They exclude no_anomaly."}
    Coverage:
      type: object
      additionalProperties: false
      required: [service, signal, complete, covered_through, lagging_sources, lag_seconds]
      properties:
        service: {type: string}
        signal: {$ref: '#/components/schemas/Signal'}
        complete: {type: boolean}
        status: {type: string, enum: [not_yet_due, unaccounted, lagging, lost]}
        covered_through: {$ref: '#/components/schemas/Time'}
        lagging_sources: {type: array, items: {type: string}}
        lag_seconds: {type: number}
    Figure:
      type: object
      additionalProperties: false
      required: [signal, name, unit, baseline, current]
      properties:
        signal: {$ref: '#/components/schemas/Signal'}
        name: {type: string}
        unit: {type: string}
        baseline: {type: number}
        current: {type: number}
        baseline_unknown: {type: boolean, description: The baseline has no such records.}
    Evidence:
      type: object
      additionalProperties: false
      required: [signal, summary, query, rows]
      properties:
        signal: {$ref: '#/components/schemas/Signal'}
        summary: {type: string}
        query: {$ref: '#/components/schemas/Query'}
        rows: {$ref: '#/components/schemas/Rows'}
    SymptomKind:
      type: string
      enum: [failures, rejections, latency, throughput, lag, unavailable, restarts, saturation, error_logs, missing_logs, named]
    Symptom:
      type: object
      additionalProperties: false
      required: [service, kind, summary, figure, ongoing, cause_rank]
      properties:
        service: {type: string}
        kind: {$ref: '#/components/schemas/SymptomKind'}
        summary: {type: string}
        figure: {$ref: '#/components/schemas/Figure'}
        ongoing: {type: boolean}
        cause_rank: {type: integer, format: int64}
    Event:
      type: object
      additionalProperties: false
      required: [time, service, summary]
      properties:
        time: {$ref: '#/components/schemas/Time'}
        service: {type: string}
        summary: {type: string}
    Cause:
      type: object
      additionalProperties: false
      required: [rank, service, kind, attributes, onset, score, summary, path, figures, evidence]
      properties:
        rank: {type: integer, format: int64}
        service: {type: string}
        kind: {$ref: '#/components/schemas/Kind'}
        attributes: {type: object, additionalProperties: true}
        onset: {$ref: '#/components/schemas/Time'}
        already_present: {type: boolean, description: "The fault began at an unknown time before onset."}
        score: {type: number, deprecated: true, description: "Equal to probability, except in results that 0.4.0 stored."}
        probability: {type: number, description: "That service, kind and attributes are right. From 0.01 to 0.99."}
        alternatives: {type: array, items: {$ref: '#/components/schemas/Alternative'}}
        summary: {type: string}
        detail: {type: string, description: "The error message, log record or slow statement."}
        example_trace_id: {type: string}
        episode: {type: string, description: The same in all results about one fault that have searched_through.}
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
        path: {type: array, items: {type: string}}
        figures: {type: array, items: {$ref: '#/components/schemas/Figure'}}
        evidence: {type: array, items: {$ref: '#/components/schemas/Evidence'}}
        chain: {type: array, items: {$ref: '#/components/schemas/ChainLink'}, description: "Triggers, then mechanisms, then impacts."}
        explains:
          type: array
          description: Up to 1,000 symptoms that the cause accounts for, if the request has alerts.
          items:
            type: object
            additionalProperties: false
            required: [service, signal]
            properties:
              service: {type: string}
              signal: {type: string}
              metric: {type: string}
              named: {type: boolean, description: "It is the symptom of the request."}
        triggers: {type: array, items: {$ref: '#/components/schemas/Change'}, description: "Up to 2, by descending probability."}
    Change:
      type: object
      additionalProperties: false
      required: [time, end, kind, services, hosts, host_count, summary, records, record_count]
      properties:
        time: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        kind: {$ref: '#/components/schemas/ChangeKind'}
        id: {type: string, description: "The version, revision, flag or migration."}
        services: {type: array, items: {type: string}, description: "They have logged it, or its records name them."}
        hosts: {type: array, items: {type: string}, description: "Up to 8 of host_count."}
        host_count: {type: integer, format: int64}
        summary: {type: string}
        records:
          type: array
          description: Up to 3 of record_count, with different templates. A version that has only appeared has none.
          items:
            type: object
            additionalProperties: false
            required: [time, service, text, query]
            properties:
              time: {$ref: '#/components/schemas/Time'}
              service: {type: string, description: That has logged it.}
              text: {type: string, description: The message and the attributes.}
              query: {type: object, description: "For POST /api/v1/query, which returns the whole record."}
        record_count: {type: integer, format: int64}
        probability: {type: number, description: "Only of a trigger: that it has started the fault, if the cause is right."}
        link: {type: string, enum: [time, term, hosts], description: "Only of a trigger: what links it to the fault."}
    ChangeRequest:
      type: object
      additionalProperties: false
      required: [kind]
      description: It also needs id or summary, and has at most 32 KiB. The kind cannot be message.
      properties:
        kind: {$ref: '#/components/schemas/ChangeKind'}
        id: {type: string, description: "What to revert: the version, revision, flag or migration."}
        services: {type: array, items: {type: string}, description: "Empty means that it can reach any."}
        hosts: {type: array, items: {type: string}, description: "Set if it reaches only these hosts, pods or nodes."}
        summary: {type: string}
        attributes: {type: object, additionalProperties: {type: string}}
        time: {$ref: '#/components/schemas/Time'}
    ChangeReceipt:
      type: object
      additionalProperties: false
      required: [time, duplicate, commit_token]
      properties:
        time: {$ref: '#/components/schemas/Time'}
        duplicate: {type: boolean, description: An equal request with the same time has stored it.}
        commit_token: {type: string}
    ChangeList:
      type: object
      additionalProperties: false
      required: [snapshot, changes, truncated]
      properties:
        snapshot: {type: string}
        changes: {type: array, items: {$ref: '#/components/schemas/Change'}}
        truncated: {type: boolean, description: "The limit, or the bound on the records that are read, can have excluded changes."}
    ChangeKind:
      type: string
      enum: [release, flag, configuration, migration, credential, scaling, infrastructure, job, restart, kubernetes, other, message]
    ChainLink:
      type: object
      additionalProperties: false
      required: [role, service, summary, evidence]
      properties:
        role: {type: string, enum: [trigger, mechanism, impact]}
        service: {type: string}
        time: {$ref: '#/components/schemas/Time'}
        summary: {type: string}
        evidence: {type: array, items: {type: integer, format: int64}, description: "Indexes into the evidence of the cause."}
        requests: {$ref: '#/components/schemas/RequestCount'}
    RequestCount:
      type: object
      additionalProperties: false
      required: [window, total, failed, rejected, basis]
      properties:
        window: {$ref: '#/components/schemas/Window'}
        total: {type: integer, format: int64}
        failed: {type: integer, format: int64}
        rejected: {type: integer, format: int64}
        basis: {type: string, enum: [counter, logs, weighted_spans, spans], description: "With spans, sampling makes the counts too low."}
        extrapolated: {type: boolean, description: "Only the start of the window was counted."}
    Alternative:
      type: object
      additionalProperties: false
      required: [service, kind, attributes, probability, summary, distinction]
      properties:
        service: {type: string}
        kind: {type: string, description: "The kind of a cause, or harmless."}
        attributes: {type: object, additionalProperties: true}
        probability: {type: number}
        summary: {type: string}
        distinction: {type: string, description: "The data or the action that would decide between it and the cause."}
    RuledOut:
      type: object
      additionalProperties: false
      required: [service, kind, reason]
      properties:
        service: {type: string}
        kind: {$ref: '#/components/schemas/Kind'}
        attributes: {type: object, additionalProperties: true}
        reason: {type: string}
    Investigation:
      type: object
      additionalProperties: false
      required: [id, snapshot, current, baseline, verdict, summary, coverage, causes, ruled_out, gaps, scope_service_count]
      properties:
        id: {type: string}
        snapshot: {type: string}
        service: {type: string}
        current: {$ref: '#/components/schemas/Window'}
        baseline: {$ref: '#/components/schemas/Window'}
        verdict: {$ref: '#/components/schemas/Verdict'}
        summary: {type: string}
        coverage: {type: array, items: {$ref: '#/components/schemas/Coverage'}}
        causes: {type: array, items: {$ref: '#/components/schemas/Cause'}}
        symptoms: {type: array, items: {$ref: '#/components/schemas/Symptom'}}
        observations: {type: array, items: {$ref: '#/components/schemas/Event'}}
        ruled_out: {type: array, items: {$ref: '#/components/schemas/RuledOut'}}
        gaps: {type: array, items: {type: string}}
        scope_service_count: {type: integer, format: int64}
        searched_through: {type: string, format: date-time, description: "Set if the causes are those of the standing analysis, which has searched the records before it."}
        completeness: {type: string, enum: [complete, estimated, incomplete]}
        services: {type: array, items: {$ref: '#/components/schemas/ServiceVerdict'}, description: Those that wait or have unaccounted instances.}
        missing_share: {type: number, description: The highest of services.}
    InvestigationEntry:
      type: object
      additionalProperties: false
      required: [id, created_at, current, verdict, summary]
      properties:
        id: {type: string}
        created_at: {$ref: '#/components/schemas/Time'}
        service: {type: string}
        current: {$ref: '#/components/schemas/Window'}
        verdict: {$ref: '#/components/schemas/Verdict'}
        summary: {type: string}
    InvestigationList:
      type: object
      additionalProperties: false
      required: [investigations]
      properties:
        investigations: {type: array, items: {$ref: '#/components/schemas/InvestigationEntry'}}
    Usage:
      type: object
      additionalProperties: false
      required: [bytes, files]
      properties:
        bytes: {type: integer, format: int64}
        files: {type: integer, format: int64}
    Tiers:
      type: object
      additionalProperties: false
      required: [hot, warm, cold]
      properties:
        hot: {$ref: '#/components/schemas/Usage'}
        warm: {$ref: '#/components/schemas/Usage'}
        cold: {$ref: '#/components/schemas/Usage'}
    Node:
      type: object
      additionalProperties: false
      required: [name, up, id, url, zone, roles, draining, replicas, leaders, part_copies, disk_used_bytes, disk_capacity_bytes, disk_pressure]
      properties:
        name: {type: string}
        up: {type: boolean}
        id: {type: string}
        url: {type: string}
        zone: {type: string}
        roles: {type: array, items: {type: string, enum: [catalog, hot, warm]}}
        draining: {type: boolean}
        degraded: {type: string, description: Why the node gets no leaderships and reads. Absent unless it is degraded.}
        drain_blockers: {type: array, items: {type: string}, description: Why the drain cannot finish.}
        max_version: {type: integer}
        replicas: {type: integer, format: int64}
        leaders: {type: integer, format: int64}
        part_copies: {type: integer, format: int64}
        disk_used_bytes: {type: integer, format: int64}
        disk_capacity_bytes: {type: integer, format: int64}
        disk_pressure: {type: boolean}
    Shard:
      type: object
      additionalProperties: false
      required: [id, leader, voters, cut, flushed_index, reported_at]
      properties:
        id: {type: integer, format: int64}
        leader: {type: string}
        voters: {type: array, items: {type: string}}
        cut: {type: integer, format: int64}
        flushed_index: {type: integer, format: int64}
        reported_at: {$ref: '#/components/schemas/Time'}
        pending: {type: boolean, description: "It was added, and takes no batches yet."}
    ErasureRequest:
      type: object
      additionalProperties: false
      required: [tenant, rules]
      description: An absent start, end, signals or services selects all.
      properties:
        tenant: {type: string}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        signals: {type: array, items: {type: string, enum: [metrics, traces, logs]}}
        services: {type: array, maxItems: 1000, items: {type: string}}
        revoke_snapshots: {type: boolean, description: "End the snapshots with unmasked rows, instead of waiting for them."}
        rules:
          type: array
          minItems: 1
          maxItems: 64
          items:
            type: object
            additionalProperties: false
            description: A value, or an attribute, or at least one of pattern and luhn.
            properties:
              name: {type: string}
              value: {type: string}
              attribute: {type: string}
              pattern: {type: string, description: An RE2 expression.}
              luhn: {type: boolean, description: "Limits pattern to matches that pass the Luhn check. Alone, it selects card numbers."}
    ErasurePreview:
      type: object
      additionalProperties: false
      required: [matched_rows, matched_parts, identity_rows, scanned_parts, scanned_bytes, lost_parts, snapshots]
      properties:
        matched_rows: {type: object, description: By signal., additionalProperties: {type: integer, format: int64}}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        identity_rows: {type: integer, format: int64, description: "Rows with a match in the name of their sender, which is not masked."}
        snapshots: {type: integer, description: Those that the erasure would wait for.}
        matched_parts: {type: integer, format: int64}
        scanned_parts: {type: integer, format: int64}
        scanned_bytes: {type: integer, format: int64}
        lost_parts: {type: integer, format: int64}
        unmatched_rules: {type: array, description: The index of each rule with a value that no stored record has had., items: {type: integer}}
    Erasure:
      type: object
      additionalProperties: false
      required: [id, state, started_at, masked_rows, masked_parts, masked_derived_rows, scanned_parts, scanned_bytes, pending_bytes]
      properties:
        tenant: {type: string}
        id: {type: string}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        signals: {type: array, items: {type: string, enum: [metrics, traces, logs]}}
        services: {type: array, maxItems: 1000, items: {type: string}}
        revoke_snapshots: {type: boolean}
        state:
          type: string
          enum: [masking_rows, awaiting_snapshots, masking_derived_data, deleting_copies, complete, incomplete, canceled, interrupted]
        canceled: {type: boolean, description: It masks no more rows. Its last state will be canceled.}
        waits_for: {type: string}
        remaining: {type: array, items: {type: string}, description: Where the values stay. The last state is then incomplete.}
        started_at: {$ref: '#/components/schemas/Time'}
        ended_at: {$ref: '#/components/schemas/Time'}
        masked_rows: {type: integer, format: int64}
        masked_parts: {type: integer, format: int64}
        masked_derived_rows: {type: integer, format: int64}
        scanned_parts: {type: integer, format: int64}
        scanned_bytes: {type: integer, format: int64}
        pending_bytes: {type: integer, format: int64}
        unmatched_rules: {type: array, description: The index of each rule with a value that no stored record has had., items: {type: integer}}
    ErasureList:
      type: object
      additionalProperties: false
      required: [erasures]
      properties:
        erasures: {type: array, items: {$ref: '#/components/schemas/Erasure'}}
    ShardCount:
      type: object
      additionalProperties: false
      properties:
        shard_count: {type: integer, format: int64, description: "A multiple of the current count. By default about one per core of the hot nodes."}
    Status:
      type: object
      additionalProperties: false
      required: [epoch, sealed_at, nodes, shards, tiers, batch_indexes, pinned_only_bytes, superseded_bytes, snapshots, under_replicated]
      properties:
        epoch: {type: integer, format: int64}
        sealed_at: {$ref: '#/components/schemas/Time'}
        nodes: {type: array, items: {$ref: '#/components/schemas/Node'}}
        shards: {type: array, items: {$ref: '#/components/schemas/Shard'}}
        target_shard_count: {type: integer, format: int64}
        recommended_shard_count: {type: integer, format: int64, description: "Present with fewer than 2 shards per hot node."}
        tiers: {$ref: '#/components/schemas/Tiers'}
        batch_indexes: {$ref: '#/components/schemas/Usage'}
        object_store:
          type: object
          description: "Absent without a bucket. objects has the uploaded parts and batch indexes of all tiers."
          additionalProperties: false
          required: [versioning, objects, awaiting_upload]
          properties:
            versioning: {type: string, enum: [enabled, disabled, unknown]}
            objects: {$ref: '#/components/schemas/Usage'}
            awaiting_upload: {$ref: '#/components/schemas/Usage'}
        pinned_only_bytes: {type: integer, format: int64, description: "Stream histories and expired parts that pins retain."}
        superseded_bytes: {type: integer, format: int64, description: "All superseded parts that are not yet deleted."}
        snapshots: {type: integer, format: int64}
        under_replicated: {type: integer, format: int64}
        health:
          type: object
          additionalProperties: false
          required: [safe, readable, writable, problems]
          properties:
            safe: {type: boolean, description: "All data would stay reachable if one more machine failed."}
            readable: {type: boolean}
            writable: {type: boolean}
            problems:
              type: array
              items:
                type: object
                additionalProperties: false
                required: [severity, kind, message, action]
                properties:
                  severity: {type: string, enum: [critical, warning]}
                  kind: {type: string}
                  message: {type: string}
                  action: {type: string}
        cluster_version: {type: integer}
        awaited_nodes:
          type: array
          description: Unreachable nodes that restarted replicas wait for.
          items:
            type: object
            additionalProperties: false
            required: [name, blocks_catalog, blocked_shards]
            properties:
              name: {type: string}
              blocks_catalog: {type: boolean}
              blocked_shards: {type: array, items: {type: integer}}
    InitRequest:
      type: object
      additionalProperties: false
      properties:
        shard_count: {type: integer, format: int64, description: "By default 2 per node."}
        node_count: {type: integer, format: int64, description: "Nodes to wait for before the shards are placed. By default 3."}
    RestoreRequest:
      type: object
      additionalProperties: false
      properties:
        cluster_id: {type: string}
    BackupResult:
      type: object
      additionalProperties: false
      properties:
        restore_point: {type: string, description: "An RFC 3339 time. The backup has every batch that was acknowledged before it."}
    RecoveryRequest:
      type: object
      additionalProperties: false
      properties:
        nodes: {type: array, items: {type: string}, description: The names of the nodes that are permanently lost.}
        accept_loss: {type: boolean, description: "Without it, nothing changes."}
    Recovery:
      type: object
      additionalProperties: false
      required: [applied, ends_snapshots, catalog_source, shards, lost_parts, lost_part_rows, loses_batch_index, gaps]
      properties:
        applied: {type: boolean}
        ends_snapshots: {type: boolean, description: False if nothing is lost. The nodes are then only declared lost.}
        catalog_source: {type: string, description: The node from which the catalog restarts. Empty if it has a majority.}
        shards: {type: array, items: {$ref: '#/components/schemas/RecoveredShard'}}
        lost_parts: {$ref: '#/components/schemas/Usage'}
        lost_part_rows: {type: integer, format: int64}
        loses_batch_index: {type: boolean, description: A resend can report surviving records as rejected.}
        gaps: {type: array, items: {$ref: '#/components/schemas/RecoveryGap'}}
        silent_holders: {type: array, items: {type: string}, description: Further nodes that do not answer and have the only copies of parts.}
        later_restore_point: {type: string, format: date-time, description: Of a backup that the lost nodes have written since their last contact.}
        bucket_error: {type: string, description: Why the bucket could not be checked or fenced. The next backup then writes the fence.}
    RecoveredShard:
      type: object
      additionalProperties: false
      required: [id, source, has_log]
      properties:
        id: {type: integer, format: int64}
        source: {type: string, description: The node on which the shard restarts.}
        has_log: {type: boolean, description: False if it continues from its last flush.}
    RecoveryGap:
      type: object
      additionalProperties: false
      required: [tenant, start, end]
      properties:
        tenant: {type: string, description: Empty for all tenants.}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
    RestoreResult:
      type: object
      additionalProperties: false
      required: [cluster_id, files, bytes]
      properties:
        restore_point: {type: string, description: "An RFC 3339 time. Every batch that the old cluster had before it is restored. A backup without batch identities has none."}
        earlier_gaps: {type: array, items: {$ref: '#/components/schemas/RecoveryGap'}, description: The losses of earlier restores and recoveries.}
        cluster_id: {type: string}
        files: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
