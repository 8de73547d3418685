# Pages of origins repeated without end

Status: fixed

Found by an independent model tester. During ingest, `/api/v1/origins` without a snapshot returned its first page again,
also in the web UI.

**Cause.** Origins are sorted by their watermark, and each page read a newer epoch.

**Fix.** The cursor names the first page's snapshot. Once that has ended, the web UI starts again.

**Cost.** A cursor without a pin lasts 2 minutes, and those of 0.3.0 get 400.

**Test.** `TestOriginListingsNameTheirSnapshot`, `TestCoveragePagesRestartOnceTheirSnapshotHasEnded`.

The browser test was seen failing without the fallback to the newest epoch.
