# A new scrape succeeded a stalled instance of the same protocol

Status: fixed

**Found by** a model, while fixing [a related bug](resends-stalled-origins.md).

**Symptom.** A Collector began to scrape a host and forward that by OTLP. The host's own OTLP metrics then stalled, and it was `retired` without a gap.

**Cause.** Only the protocol told a scrape from a new process.

**Fix.** Every Prometheus scrape has the series `up`. An origin now records whether it has had that by either protocol, and a scrape and other metrics
do not succeed each other. That also covers a process whose own metrics arrive by remote write.

**Cost.** From cluster version 4, a flag of an origin, and one more pass over the series of an OTLP batch. An instance with only metrics that ends without
a marker or a closure stays `silent` if only it or only its replacement is scraped.

**Open.** Before `finalize-upgrade`, a replica can be 0.3.0, which reads any further flag as the length of the host, and a leader of 0.3.0 would set none.
The origins are then those of a rollout, and refusing all successors among metrics would leave every such rollout `inconclusive`.

**Test.** `TestScrapesAndOtherMetricsDoNotSucceedEachOther`, `TestOTLPScrapeAndSenderAreTrackedFromVersion040`.
`TestScrapeWithoutTrackedSeriesSucceedsNoStalledInstance` is an expected failure.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
