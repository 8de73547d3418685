# An instant query omits a lone sample that a range query shows

Status: open

**Found by** an independent model tester, in 17 of 24,000 random points after the [fix of markers](marker-beside-lone-sample-is-dropped.md).

**Symptom.** Both servers of a pair stop, and minutes later send one sample each, at 529 and 602 s. At 840 s a range query has the series, and an instant query does not.

**Cause.** The instant query reads from 180 s on, and sees no scrape interval. `scrapeTimes.covers` and `fillsGap` then take both samples for one scrape, and keep that of the preferred server, which is beyond the lookback.
The range query has the interval of 15 s from earlier samples, and keeps both.

**Attempt.** Both functions assumed an interval of a minute where they see none. That fixed this case, and broke a healthy pair that scrapes every 15 minutes, 73 s apart: `count_over_time(m[5m])` was 2 in an instant query
and 1 in a range query. It was undone, because that needs no fault.

Both histories have the same samples within the margin, so no rule on those is right for both. A longer margin only moves the bound. A fix has to read back until it finds an interval, possibly through all retention,
and would do so for every pair with sparse scrapes.

**Cost.** None: no fix was made.

**Test.** `TestKnownBugInstantQueryOmitsALoneSampleOfReplicas`, an expected failure. `TestSparseScrapesOfAPairCountOnce` failed with the attempt.
