# Wrong answers in `bench investigations`

Status: open

**Found by** the benchmark (`sparse_fleet_benchmark_wrong`). **The target of 2% is missed.**

**Method.** One run on five nodes (seed 6113) had 11 wrong answers of 200, which all missed one merchant. The others were replayed in one process: the
benchmark's fleet, incidents and windows, with all signals of the faulty services, the spans of their callees, and a span every 30 s for any other service.
That has no callers of a faulty service, and no noise of the others. Each seed had 8 fleet-wide requests, and one about each of its 12 incidents.

| Cause | Seeds of 7 | Fix | Test |
|---|---|---|---|
| Two bad hosts of unrelated services were one zone, because each service has one host in it. Hundreds of healthy services did not count against that. | 3 | Without a call path, incidents count for a zone by their share of the scope. | `TestBadHostsOfUnrelatedServicesAreNoZoneAmongHealthyServices` |
| A provisional symptom got a sixteenth of the sample behind eight other faults, and never a larger one, however clear it was. | 1 | Only a symptom that one service has by chance is treated as noise. | `TestOnlyAProvisionalSymptomWithinChanceKeepsASmallSample` |
| A query went from 1.6 to 14 ms, under the floor of 12.5 ms for calls. | 1 | Four times as long plus 3 ms suffices, as for requests. | `TestABriefCallThatTakesManyTimesAsLongIsACause` |
| A dependency failed 3 of 52 calls. | 1 | None: `investigation_few_bad_requests`. | |
| On a healthy fleet, 9 requests happened to call a dependency more often. It "is slow", with 37.1 ms after 36.6 ms. | 1 of 400 answers on a cluster | A dependency whose calls are not slower is no cause, and the result is `inconclusive`. | `TestADependencyThatIsOnlyCalledMoreOftenIsNotSlow` |

| 480 services | Wrong, fleet-wide | Wrong, scoped |
|---|---|---|
| Before, seeds 1 to 6 | 40 of 48 | 1 of 72 |
| After, the fresh seeds 21 to 28 | 24 of 64 | 2 of 96 |

A fifth of the benchmark's requests are fleet-wide, so about 9% would be wrong. One missed incident of twelve makes all of those wrong: three of the eight seeds have
22 of the 24. Each has a merchant or seller with a small share of a service at 5 to 6 requests a second. Where that was counted, it had 7 and 13 failed requests
of about 800. The rollups have no attributes, and the totals are within chance among 480 services. Reading the spans of every service was not tried.
[A breakdown of weak signs](../small-segments.md) has since fixed that. `investigation_few_bad_requests` has the misses among thousands.

With 4,000 services (four seeds, before the fixes only), 31 of 32 fleet-wide answers and 5 of 48 scoped ones were wrong. Those services have 1 to 3 requests
a second. In two seeds whose records were counted, the missed incidents had 9 to 16 failures, 11 to 53 slow spans, or no bad span at all among 12 calls.

**Cost.** A clear provisional symptom reads up to four times as many spans.
