# The scrape of a host succeeded its stalled OTLP metrics under another name

**Found by** an independent model tester.

**Symptom.** A Prometheus began to scrape a host, and 20 s later the host's OTLP metrics stalled while they had errors. The host was `retired`, and an
investigation gave `no_anomaly` without a gap.

**Cause.** The [earlier fix](bug-history-upgrade-silences-prometheus.md) recognized an instance's own scrape only by equal names. A process ID or a port
makes them differ.

**Fix.** Names cannot be matched in general, since a target is often an IP address. So metrics of remote write and of OTLP are no longer a common signal
of an instance and its successor, in either direction, and with or without `X-Source-Id`. Only remote write tracks series, so no format changes.

**Cost.** An instance with only metrics is `silent` until it is retired if it ends without a staleness marker or a closure, and its replacement
uses the other protocol. The same holds for a target that so ends before `finalize-upgrade` while its replacement continues after it, because the protocol is
recorded only from then. Until then the old rule applies.

**Open.** A scrape that a Collector forwards by OTLP, or any before `finalize-upgrade`, has the origin of a new process, and still succeeds the host.
Telling them apart needs a new field of an origin, which 0.3.0 cannot read; that was not attempted. `TestScrapeWithoutTrackedSeriesSucceedsNoStalledInstance`
(`new_scrape_replaces_stalled_instance`) is an expected failure.

Another tester showed that `finalize-upgrade` also revives targets that were already replaced (`finalize_revives_replaced_targets`,
`TestTargetThatWasReplacedBeforeTheUpgradeKeepsItsSuccessor`). An epoch lacks the time of that command, which would identify them; adding it was not
attempted. The fix stays, because a false `no_anomaly` is worse than an `inconclusive` after one upgrade.

**Test.** `TestRemoteWriteAndOTLPMetricsDoNotSucceedEachOther`.
