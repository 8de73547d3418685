# A window was complete while its errors waited in a Collector's queue

Found by an independent model tester. A burst took 270 s at the tenant's rate. 600 errors of another service waited behind
it in the same Collector, and their window got `no_anomaly` without a gap.

**Cause.** Coverage [waited only for the oldest batch in backoff](bug-frequent-refusals-delay-investigations.md). Each of
those got through within seconds, and the store had never seen the ones behind them.

**Fix.** A batch that is first refused while another can still block its sender, or up to 2 s later, inherits that one's
age. One that is refused once blocks for up to 7.5 s. That alone missed a sender on a slow link, which takes longer than 2 s to use up
the burst that has refilled during its backoff. So a refusal counts from the time at which the tenant's token bucket was last full.

**Cost.** The store cannot tell a backlog from unrelated refusals less than 9.5 s apart, so those hold their tenant and signal
for up to 5 minutes. So do those of a tenant whose bucket never fills in between. A sender whose refusals are over 22 s apart has the usual
lateness bounds: it then spends most of its time on its own link.

On a cluster, a healthy service was `inconclusive` beside a 429 every 10 s, and had `no_anomaly` with one every 12, 15, 20 or 25 s.
Telling the two apart needs the time of each successful retry, which no node reports.

**Test.** `TestRefusalAgeIncludesTheWaitInTheQueueOfASender`, `TestBurstDurationIsTheTimeSinceTheBucketWasFull`.
`TestUnrelatedRefusalsAFewSecondsApartHaveTheirOwnAges` is an expected failure.
