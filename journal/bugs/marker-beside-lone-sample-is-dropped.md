# A series outlived its staleness marker beside a Prometheus that had sent one sample

Status: fixed

**Found by** an independent model tester, as a lead.

**Symptom.** If one server of a pair sent a single sample and died, a series stayed for 3 minutes after the other's marker. If that sample followed a long outage, it stayed for the whole lookback,
but only in queries whose range had the samples before the outage.

**Cause.** The dead server's next sample was due after 3 minutes, or after one and a half times its outage.

**Fix.** A server that shows no interval has that of the server with the marker, unless it does send another sample within 3 minutes.

**Limit.** With both servers down for minutes, an instant query can still omit a lone sample that a range query shows: 17 of 24,000 random points, against 292 before. See [that bug](instant-query-omits-lone-sample.md).

**Cost.** If one server scrapes less often than every 2 minutes, and the other more often, a failed scrape of the latter can end the series until the next sample of either.

**Test.** `TestMarkerEndsASeriesWhenTheOtherReplicaIsOverdue`, and the crash loop of `TestInstantQueryEqualsTheStepOfAnyRangeQuery`. Both were seen failing.
