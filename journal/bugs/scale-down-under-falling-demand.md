# A scale-down under falling demand stayed inconclusive

Status: limit

Known from the fix for rising demand. An autoscaler removes an instance because the demand falls, and the service was then
`inconclusive` for an hour.

**Cause.** Only a rising trend was continued past the stop, so a fall looked like the loss of the instance's requests.

**Fix.** A steady fall is continued too. Lines through the 5 minutes before and after the stop also measure the drop at the stop
itself, which needs no steady trend but four times the rate. It retires an instance by itself, and vetoes a retirement by the
trend. The veto fixed a wrong answer that the simulation showed: demand that began to rise as a host was cut off retired it.

Simulated Poisson traffic, with 1 of 10 instances gone for 5 minutes. Each cell is the share that is retired, before and after:

| Demand in 5 minutes | Requests a second | Scale-down | Cut off |
|---|---|---|---|
| Steady | 30 | 97%, 96% | 0%, 0.2% |
| Falls by 6% | 30 | 2%, 90% | 0%, 0.2% |
| Falls by 12% | 200 | 0%, 100% | 0%, 0% |
| Falls by 12% until the stop | 30 | 2%, 33% | 0%, 4% |
| Rises by 15% from the stop | 30 | 0%, 18% | 54%, 10% |
| Rises by 15% from the stop | 200 | 0%, 99% | 61%, 0% |
| Random walk, 3% in 10 s | 200 | 22%, 31% | 11%, 17% |

With evenly spaced requests, the first version of the drop had almost no noise, and retired a host that was cut off as the demand stepped up
by a tenth. It now assumes at least half the noise of Poisson arrivals (`TestStepInRegularDemandHidesNoLoss`).

**What remains.** At 5 requests a second, or when the demand moves by an instance's share within a minute, the rate cannot tell the
two apart.

**Test.** `TestRatesTellAnEndFromAStall`.

**Since 0.5.0.** Without a fact, an end and a stall give the same records. The result now lists the instance and bounds its traffic; see [bounds instead of successors](../coverage-bounds.md).
