# Snapshots shared cached reads of different rows

Status: fixed

**Found by** an independent model tester (`change_listing_cache_ignores_erasure`, and a lead about `reduceQuery`).

**Symptom.** After an erasure, `GET /api/v1/changes` gave an older and a newer snapshot the result of whichever asked first.

**Cause.** Its key identified rows by their counts, and lacked the epoch of the last mask, which other keys had. No such key had the epoch of the last
recovery. The key of an aggregate of metrics also lacked the 6 minutes around its range, whose points select among redundant Prometheus servers.

**Fix.** `reader.getGeneration` builds the part of every shared key that says between which snapshots rows are only added. `identifyRows` adds the margin to metrics.

**Cost.** Investigations under different epochs share a query of metrics only once its range is 6 minutes old.

**Test.** `TestChangeListingIsSharedOnlyWithinAGeneration`, `TestRowsOfMetricsIncludeThePointsThatSelectAReplica`.
