# Causes and doubts in large healthy fleets

Status: open

**Found by** the suite `large` (`investigation_drift_in_large_fleet`). **The targets of 2% with a cause and 10% `inconclusive` are missed.**
[The first attempts](../missed-faults.md#false-causes-in-large-healthy-fleets) left 6 of 80 with a cause, and 37 `inconclusive`.

| Cause | Fix | Test |
|---|---|---|
| A burst was "too recent" from 7.5 nats below the threshold, which some service of thousands always reaches. | Above 64 services, an unexplained symptom that can be drift, and is below the fleet's threshold, is a gap. The verdict check still forbids `no_anomaly` for a gross one. | `TestABurstThatALargeFleetAlwaysHasIsOnlyAGap` |
| A gauge of the share of failures stood for 5 to 100 requests, although it had one. | It counts by the gauge of the rate, also for each peer. | `TestTheShareOfFailedCallsInAGaugeCountsByItsCalls` |
| A metric whose baseline had only probes had a gross latency. | The routes of such a change are read. | None of its own; seeds 11010 and 11016 of `services_4000` showed it. |
| A burst of error logs in a nearly idle service was gross. | The loss of good records must be beyond chance in a large scope, and a counter by outcome takes precedence before its first failure. | None of its own; seeds 11005 and 11014 showed it. |
| Points a minute apart were a silence of 30 s in 337 services, which filled the details. | A silence under a minute needs cells that are no longer. | `TestServicesBetweenTwoScrapesAreNotSilent` |

| Seeds | Services | With a cause | `inconclusive` |
|---|---|---|---|
| From 11001, before | 400; 4,000 | 2 of 40; 1 of 16 | 4 of 40; 11 of 16 |
| From 13001, fresh, without the counts of calls and the last fix | 400; 4,000 | 3 of 40; 4 of 20 | 3 of 40; 7 of 20 |
| From 15001, fresh, with all fixes | 400; 4,000 | 2 of 32; 3 of 16 | 1 of 32; 5 of 16 |

**What remains.** All seven false causes among 4,000 services on fresh seeds also occur without these fixes. Most are latencies, in
services with a few requests on paths of unlike lengths, or 1 to 3 nats above the threshold of drift. Most doubts are unstated changes of sampling, and
a few slow spans that take over five times as long. In `services_4000/15003`, the screen still selects 1,531 services, which is undiagnosed.

**Not built.** A threshold from the tail of each fleet's weaker symptoms: by the evidence in the reports, it would remove about one false cause in five.
Treating every slowdown of spans below the threshold of drift as a gap gave `no_anomaly` for 3.5 times the latency during 3 minutes, and was not kept.

**Test.** `TestFixedBugsOfGeneratedCases` has four seeds, and `TestKnownBugsOfGeneratedCases` two that still fail. Seed 75 passed only while a
[named rate overrode spans](investigation-named-rate-overrides-counter.md).

**Cost.** Above 64 services, a true fault that is that weak gives `no_anomaly` with a gap instead of `inconclusive`.
