# A window was complete while its errors waited in a Collector's queue

Found by an independent model tester. A burst took 270 s at the tenant's rate. 600 errors of another service waited behind
it in the same Collector, and their window got `no_anomaly` without a gap.

**Cause.** Coverage [waited only for the oldest batch in backoff](bug-frequent-refusals-delay-investigations.md). Each of
those got through within seconds, and the store had never seen the ones behind them.

**Fix.** A batch that is first refused while another can still block its sender, or up to 2 s later, inherits that one's
age. One that is refused once blocks for up to 7.5 s.

**Cost.** The store cannot tell a backlog from unrelated refusals less than 9.5 s apart, so those hold their tenant and signal
for up to 5 minutes. A sender with one request in flight that then goes over 2 s without a refusal counts as having caught up.

**Test.** `TestRefusalAgeIncludesTheWaitInTheQueueOfASender`.
