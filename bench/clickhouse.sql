-- The tables and rollups of `bench aggregations`. They are tuned to its queries.
DROP DATABASE IF EXISTS epochstore_bench SYNC;
CREATE DATABASE epochstore_bench;

CREATE TABLE epochstore_bench.metrics (
    service LowCardinality(String), ts Int64 CODEC(Delta, ZSTD(1)), name LowCardinality(String),
    class LowCardinality(String), detail LowCardinality(String), value Float64 CODEC(ZSTD(1)),
    series UInt64 CODEC(ZSTD(1))
) ENGINE = MergeTree ORDER BY (service, class, name, detail, series, ts);

CREATE TABLE epochstore_bench.traces (
    service LowCardinality(String), version LowCardinality(String), host LowCardinality(String),
    ts Int64 CODEC(Delta, ZSTD(1)), name LowCardinality(String), class LowCardinality(String),
    value Int64 CODEC(T64, ZSTD(1)), trace_hex String EPHEMERAL, trace_id FixedString(16) DEFAULT unhex(trace_hex),
    attributes Map(LowCardinality(String), LowCardinality(String)) CODEC(ZSTD(1)),
    identifiers Map(LowCardinality(String), String) CODEC(ZSTD(1)),
    is_outlier Bool DEFAULT class = 'error' OR value > 200000000,
    INDEX trace_index trace_id TYPE bloom_filter(0.001) GRANULARITY 1
) ENGINE = MergeTree ORDER BY (service, is_outlier, ts);

CREATE TABLE epochstore_bench.logs (
    service LowCardinality(String), version LowCardinality(String), host LowCardinality(String),
    ts Int64 CODEC(Delta, ZSTD(1)), name LowCardinality(String), class LowCardinality(String),
    detail LowCardinality(String), merchant String CODEC(ZSTD(1)), body String CODEC(ZSTD(1)),
    trace_hex String EPHEMERAL, trace_id FixedString(16) DEFAULT unhex(trace_hex),
    attributes Map(LowCardinality(String), LowCardinality(String)) CODEC(ZSTD(1)),
    identifiers Map(LowCardinality(String), String) CODEC(ZSTD(1))
) ENGINE = MergeTree ORDER BY (service, intDiv(ts, 300000000000), class, name, detail, ts);

CREATE MATERIALIZED VIEW epochstore_bench.metric_rollup
ENGINE = SummingMergeTree ORDER BY (service, t, class, name, detail) SETTINGS index_granularity = 256 AS
SELECT service, intDiv(ts, 60000000000) * 60 AS t, class, name, detail, count() AS n, sum(value) AS total
FROM epochstore_bench.metrics GROUP BY ALL;

-- An array of counts is twice as fast to read as the state of countResample, and seven times as fast as sumMap.
CREATE MATERIALIZED VIEW epochstore_bench.span_rollup
ENGINE = MergeTree ORDER BY (step, service, t, name, version) SETTINGS index_granularity = 256 AS
SELECT arrayJoin([10, 60]) AS step, service, intDiv(ts, step * 1000000000) * step AS t, name, version,
    count() AS n, countIf(class = 'error') AS errors,
    countResample(0, 48, 1)(toUInt8(least(47, greatest(0, floor(2 * log2((value + 1) / 16000))))))::Array(UInt32) AS bins
FROM epochstore_bench.traces GROUP BY ALL;

CREATE MATERIALIZED VIEW epochstore_bench.log_rollup
ENGINE = SummingMergeTree ORDER BY (step, service, t, class, name, detail) SETTINGS index_granularity = 256 AS
SELECT arrayJoin([10, 60]) AS step, service, intDiv(ts, step * 1000000000) * step AS t, class, name, detail,
    count() AS n
FROM epochstore_bench.logs GROUP BY ALL
