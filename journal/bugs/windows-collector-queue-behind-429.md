# A window was complete while its errors waited in a Collector's queue

Status: fixed

Found by an independent model tester. A burst took 270 s at the tenant's rate. 600 errors of another service waited behind
it in the same Collector, and their window got `no_anomaly` without a gap.

**Cause.** Coverage [waited only for the oldest batch in backoff](frequent-refusals-delay-investigations.md). Each of
those got through within seconds, and the store had never seen the ones behind them.

**Fix.** A batch that is first refused while another can still block its sender, or up to 2 s later, inherits that one's
age. One that is refused once blocks for up to 7.5 s. That alone missed a sender on a slow link, which takes longer than 2 s to use up
the burst that has refilled during its backoff. So a refusal counts from the time at which the tenant's token bucket was last full.

**Cost.** A sender whose refusals are over 22 s apart has the usual lateness bounds: it then spends most of its time on its own link.
The rule also took unrelated refusals for a backlog, [until it compared the age of stored records](dense-refusals-delay-investigations.md).

**Test.** `TestRefusalAgeIncludesTheWaitInTheQueueOfASender`, `TestBurstDurationIsTheTimeSinceTheBucketWasFull`.
