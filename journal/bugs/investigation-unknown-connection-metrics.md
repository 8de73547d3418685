# Exhausted connections in some metrics give `no_anomaly`

Status: open

**Found by** an independent model tester (`investigation_unknown_connection_metrics`). 0.5.0 has it too.

**Symptom.** For 10 minutes, `db_client_connection_count{state="used"}` equalled `db_client_connection_max`, or `pg_stat_activity_count` equalled `pg_settings_max_connections`.
Both came by remote write without metadata. The verdict was `no_anomaly`.

**Cause.** Without a type, a name that ends in `_count` is a cumulative sum, like that of a histogram. As a gauge, the first pair is found.
The second is not, because `internal/semconv` ignores all of `pg_settings_*`, so the use has no limit.

**Fix.** From cluster version 6, the rollups know the gauges that end in `_count`. Each series of `pg_stat_activity_count` and `pg_stat_database_numbackends`, in any state, is a use of `pg_settings_max_connections`.
Both cases have their cause on real processes.

**Open** (`investigation_connections_of_several_databases`). The limit applies to the sum of the series, and one series is only a lower bound. Two databases with half of the connections each still give `no_anomaly`.
The levels of a gauge, in the detector and in its evidence, are means and extremes of points. A sum by scrape needs a new measure in both, which was not built.
The servers behind one exporter share their greatest limit. Pairing by the label `server` was not tried: a use without that label would lose its limit.

**Cost.** After `finalize-upgrade`, the rollups of the services with these metrics are rebuilt at their first read.

**Test.** `TestFullConnectionPoolsAreSymptoms`, whose main cases were expected failures. `TestKnownBugConnectionsOfSeveralDatabasesAreNoSymptom` has the rest.
