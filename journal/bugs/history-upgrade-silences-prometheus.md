# The upgrade silenced the targets of a named Prometheus

Status: fixed

Found by an independent model tester. After the roll from 0.3.0, a healthy host that a Prometheus with `X-Source-Id` scrapes, and that also
sends OTLP, made its service `inconclusive`. If its logs stalled then, it was retired without a gap.

**Cause.** This release names such origins `INSTANCE@SOURCE`, and did so from the first upgraded leader. Nothing ended the metrics under the
old name, and the new name looked like a new instance, which could be the successor of the old one.

**Fix.** The name changes at `finalize-upgrade`, so a roll and a rollback see one name. A reader joins the old origin with the renamed one if
its deliveries ended as that began, and it had the same sender or no single named one. That also covers a Prometheus that gains the header.

The tester then showed that a host which also sends OTLP metrics, and so keeps that origin, still had its own scrape as a successor. The scrape of an
instance that has signals of its own is no further process, and now succeeds only another scrape.

**Cost.** Until `finalize-upgrade`, two servers that scrape one address share its origin, as in 0.3.0. Metrics of an unnamed sender that stall
from 2 minutes before to 50 s after a named Prometheus first scrapes the same instance count as continued by it.

**Test.** `TestRenamedScrapeContinuesItsOrigin`, `TestScrapeOfAnInstanceSucceedsOnlyAnotherScrape`, `TestOriginsHaveNoNewFieldBeforeVersion040`.
