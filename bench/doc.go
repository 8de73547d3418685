// Command bench measures epochstore on real node processes. docs/benchmarks.md lists the cases of investigations.
//
// The nodes share --cpus; the benchmark and the object store simulator, whose faults are on, are not pinned.
// VictoriaMetrics runs in its cheapest configuration, which keeps three of the eight resource attributes.
//
// # Investigations
//
// Each baseline and the backfill of the live range are 16 minutes long, and compacted. The incidents start 5 minutes
// before the end of the backfill. Half of the scoped requests name a service with an incident in its scope, and half
// any service by a Zipf distribution. Latency runs from the start of the round, on open connections, to the last byte
// of the response. The evidence of ten results is replayed. Emptying the caches leaves the kernel's page cache.
// --prepared-dir is valid for 4 hours and is hard-linked, so it must be on the file system of --work-dir. With peers,
// the fleet has 40 services and two incidents; a peer aggregates two adjacent 5-minute windows of merged data, with
// ingest stopped. With --log-delay, an answer for a healthy scope may wait for logs, and no_anomaly must not cover the
// delay. A sixth of the follow-up queries are fleet-wide, and a third read a baseline; their rows are not checked.
//
// CPU time beyond ingest subtracts each node's rate in the pause before the round, so a merge or a tick in either
// period changes it. Time in CPU slots is wall time, which exceeds CPU time on a busy machine. A node's steps are
// placed in the round by assuming that half of the time outside its handler precedes them.
//
// With --wide-faults, three small incidents follow the first baseline range of the live data, and last two thirds of
// --window. A local cluster gets them by backfill, which --onset-delay must leave time for. The requests for the first
// right answer start at the onset, so they precede the first round. A round that is over 10 s late is skipped. A fault
// may be named for 2 minutes after its end, and a wide one for 10 minutes and in any scope, whose traffic it can
// change.
//
// # Ingest
//
// One signal is replayed into an empty cluster with zstd and X-Source-Id, to the nodes in rotation, so most requests
// are routed. CPU time is that of all nodes until "admin compact" returns or a peer's merges settle. Bytes are one copy
// of the parts and batch indexes, or a peer's after a forced merge. Each file of --corpus is a sequence of
// little-endian frames: the uint32 payload length, the uint32 record count, an ignored int64 send time, the uint16
// length of the source ID, the source ID, and the uncompressed OTLP protobuf request.
//
// # Steady
//
// One partition of the fleet is sent in real time, to an empty cluster and to one of --baseline-executable at once, so
// that a busy machine affects both alike. CPU time and written bytes are those of all nodes until "admin compact"
// returns.
//
// # Aggregations
//
// An investigation is the aggregates of spans, logs, gauges, counters and histogram buckets in two 5-minute windows,
// each shifted by its own milliseconds up to 15 s, and the facets of outliers, five error logs and one trace. A fifth
// are fleet-wide. The data is compacted, ingest is stopped, 100 queries are in flight, and the answers are checked
// against the corpus. --corpus also needs manifest.json, with start, end and the dependencies of each service.
//
// # Reads
//
// Each case runs as the first request after a restart of all processes, and then five times warm. The stores alternate,
// and must return equal counts. Warm requests can use cached results in epochstore and VictoriaMetrics, but not in
// VictoriaLogs or VictoriaTraces. The peer's searches match whole words, whereas "contains" matches any substring.
//
// # Soak
//
// Data is hot for 2 minutes and warm for 2 more, and each node in turn is killed for 15 s. Pinned reads must stay
// identical, freshness within 10 s, and counts exact.
//
// # Catalog
//
// A seal is timed from its proposal until a random node has applied it. A plan examines all entries of 15 minutes and
// selects none. The pins are of 14,400 epochs and retain 23,040 ended parts. Only the 19 archived days that are queried
// have manifest files.
//
// # Storm
//
// A third of the sources each use sequence numbers, opaque IDs and payload hashes, on 3,000 connections per node.
//
// # Burst
//
// Of two tenants at 1/100 load, one multiplies its rate by --factor, without a limit and with a limit of twice its
// normal rate. Each has its own sender process on --sender-cpus, which does not retry.
package main
