# Exhausted connections in some metrics give `no_anomaly`

Status: open

**Found by** an independent model tester (`investigation_unknown_connection_metrics`). 0.5.0 has it too.

**Symptom.** For 10 minutes, `db_client_connection_count{state="used"}` equalled `db_client_connection_max`, or `pg_stat_activity_count` equalled `pg_settings_max_connections`.
Both came by remote write without metadata. The verdict was `no_anomaly`.

**Cause.** Without a type, a name that ends in `_count` is a cumulative sum, like that of a histogram. As a gauge, the first pair is found.
The second is not, because `internal/semconv` ignores all of `pg_settings_*`, so the use has no limit.

**Fix.** None was tried. It takes known gauges that precede the suffix, an exception for that limit, and a new classification in the rollups, which must start with a cluster version.

**Cost.** None.

**Test.** `TestKnownBugSomeFullConnectionPoolsAreNoSymptom` has the expected failures.
