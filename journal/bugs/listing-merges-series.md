# Listings merge series that a query separates

Status: limit

**Found by** a review of the rules for distinct series.

**Symptom.** `series` and `query_exemplars` show two libraries or databases with one metric as one series.

**Cause.** A listing has no times, from which a query tells concurrent streams from a succession.

**Fix.** For the label sets with several streams, listings of ever shorter ranges find the windows of 5 minutes in which those meet, and the query's rule is applied to their samples. That is complete for a range
of up to 2 hours. A fleet that restarts all the time has such a window everywhere, so the search ends after the newest 64. Separating all streams that differ in more than a version was built first, but also separates a succession, which a query does not.

**Cost.** Such a listing also costs up to 64 instant queries of those metrics, and about two listings of them for each halving of the range.

**Test.** `TestListingHasEachSeriesOfAQuery`, seen failing; `TestListingHasSeriesFromBeforeManyRestarts`, expected to fail.
