# Small cases of the read APIs

Status: limit

**Found by** independent model testers and reviews of the code. Each was compared with the source of Prometheus or Loki.

| Symptom | Cause and fix | Test |
|---|---|---|
| The Prometheus API accepted `limit=-1`, `match[]={}` and a reversed exemplar range. | No validation. They get 400, as in Prometheus. | promapi's `TestErrors` |
| Four busy tenants made a fifth wait for a PromQL slot. | All slots were shared. Each of up to 64 tenants now runs one request without one. | `TestOneTenantLeavesSlotsToOthers` |
| `sum(count_over_time({} \| level="x" \| json [1h]))` got 400 for a line that is not JSON. | A filter before the parser counted as a use of parsed labels. Loki skips the parser. | logql's `TestScripts` |
| `fields: ["attr.*"]` gave an empty column. | It named the key `*`. It gets 400. | `TestWildcardInFieldsIsRefused` |
| A CSV row whose only column is null was an empty line, which readers skip. | It is now `""`. | `TestCSVRowWithOnlyANullIsNoEmptyLine` |
| `POST /api/v1/investigations` lacked `X-Snapshot-Id`. | It is now set. The body states a delay. | `TestInvestigationsOnACluster` |
| Without a quorum of the catalog, a read got its 503 after 10.1 s. | It waited as long as a command. It now waits 8 s, so a longer failover also gives 503. | `TestReadWithoutACatalogFailsBeforeTheTimeoutOfAClient` |
| If a rollup's owner could reach no copy of a gap's rows, the standby was not asked. | A full second attempt would double the wait in a real outage. The standby now gets 1 s, and its rebuild outlasts that. | `TestStandbyFillsTheGapWhoseRowsTheOwnerCannotReach` |

Left as they are:

- In 300 seeds of `TestRandomQueriesAgreeWithPrometheus`, 4 of 180,000 queries differ. Two are a warning of conflicting resets for a reset at the
  first sample of the range, which Prometheus sees only if its chunks include the sample before. Two have `@` in a subquery that starts when
  its parent does, where Prometheus's `runSubquery` does not adjust the offset.

The second difference is a bug of Prometheus that we mostly shared: `max_over_time((m @ 90)[1m:10s] offset -50s)` at 300 s gave the value at 30 s. Such a subquery
is now evaluated on its own (`TestTimestampInASubqueryIgnoresItsOffset`). The first depends on Prometheus's chunk boundaries, and changes no value.
