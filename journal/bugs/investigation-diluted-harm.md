# Sums that hid harm, or showed harm that was not there

Status: fixed

- **Found by** an independent model tester. The tests are in `diluted_harm_test.go`.

| Symptom | Cause | Fix |
|---|---|---|
| A scale-out was lost throughput. | A gauge of the rate is averaged over the instances. | The sum of its points must fall too. |
| More requests to an operation that always fails 8% were a cause. | Only latency was corrected for the mix. | The failures of a service or host must exceed what its operations had. |
| One host of 40 failed 30% by its counters, with `no_anomaly`. | Rollups have only the sum. | A rise of that by a tenth starts two queries by process. The same for latency, from 15%. |
| The first errors of a quiet service were found only fleet-wide. | Its scope had no earlier record. | Any record of the tenant shows that it was observed. |
| A release was ruled out although only its calls failed, or a callee's incident hid its delay. | Any service that inherited harm was cleared. | Only a release that had spread 30 s before the harm is. Others are observations. |

The hidden delay itself is [another bug](investigation-hidden-second-fault.md).

**Tests.** `TestAnalyzeTakesNoScaleOutForLostThroughputOfAGauge`, `TestAnalyzeTakesNoChangeOfTheOperationMixForFailures`,
`TestAnalyzeFindsOneBadHostOfManyByItsMetrics`, `TestAnalyzeFindsTheFirstErrorsOfAQuietServiceInItsOwnScope`,
`TestAnalyzeClearsTheReleaseOfACallerOnlyIfItServedBeforeTheFault`.
