# The scrape of a host succeeded its stalled OTLP metrics under another name

Status: fixed

**Found by** an independent model tester.

**Symptom.** A Prometheus began to scrape a host, and 20 s later the host's OTLP metrics stalled while they had errors. The host was `retired`, and an
investigation gave `no_anomaly` without a gap.

**Cause.** The [earlier fix](history-upgrade-silences-prometheus.md) recognized an instance's own scrape only by equal names. A process ID or a port
makes them differ.

**Fix.** Names cannot be matched in general, since a target is often an IP address. So metrics of remote write and of OTLP are no longer a common signal
of an instance and its successor, in either direction, and with or without `X-Source-Id`. Only remote write tracks series, so no format changes.

**Cost.** An instance with only metrics is `silent` until it is retired if it ends without a staleness marker or a closure, and its replacement
uses the other protocol. Its origins are those of the stall above, so no rule can end only one (`change_of_metrics_protocol_stays_silent`,
`TestRolloutFromOTLPToRemoteWriteHasASuccessor`).

**Later.** The fix [missed scrapes by OTLP](new-scrape-replaces-stalled-instance.md), and
[revived replaced targets](finalize-revives-replaced-targets.md).

**Test.** `TestRemoteWriteAndOTLPMetricsDoNotSucceedEachOther`.

**Since 0.5.0.** No instance succeeds another, and the stopped one is unaccounted with a bound; see [bounds instead of successors](../coverage-bounds.md).
