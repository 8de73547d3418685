# Listings merge series that a query separates

Status: open

**Found by** a review of the rules for distinct series.

**Symptom.** `series` and `query_exemplars` show two libraries or databases with one metric as one series.

**Cause.** A listing has no times, from which a query tells concurrent streams from a succession.

**Fix.** Partial. A label set with several streams also loads the samples of the last 5 minutes of the range, so live series are separated. Those that have ended earlier still merge,
because a listing can cover all retention. Separating all streams that differ in more than a version was built first, but also separates a succession, which a query does not.

**Cost.** Such a listing also costs an instant query of those metrics.

**Test.** `TestConcurrentStreamsStayDistinct`; `TestListingHasEachSeriesOfAQuery`, expected to fail.
