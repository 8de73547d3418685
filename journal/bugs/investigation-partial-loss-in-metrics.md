# A partial loss that only metrics show

Status: open

- **Found by** an independent model tester (`investigation_partial_loss_in_metrics`).
- **Symptom.** A loss of up to 77% of the requests gave `no_anomaly` if a gauge such as `requests_per_second`, or sparse points, counted them.
- **Causes.** That gauge had no class without the unit `/s`, and `requests_per_sec` was a latency. The verdict check skipped gauges, and knew only a loss of
  two thirds over a whole window.
- **Fixed.** Both names are a throughput, [unless a counter or spans count the requests](investigation-named-rate-overrides-counter.md). The rollups store the class, so it applies from cluster version 6, and the check of old cells rebuilds the services
  with such a gauge. The verdict check reads gauges, by the sum of their points, which a scale-out does not lower. Without spans, a fall by a third at the end
  of the window is a gap, and `inconclusive` for that service, unless the routes show that it is one of probes.
- **Result.** In 30 cases of three families of losses (seeds 100 to 109, which informed the fix), the last step took `no_anomaly` from 4 to 1. 20 have the right cause.
- **Open.** In `recent_loss_in_sparse_points` only 4 of 10 have it. Metrics without peers do not say which service is the entry, so a callee is named in 3.
  In a fleet-wide request the doubt is only a gap, because the demand of some service always falls. Locating the entry was not attempted.
- **Test.** `TestAGaugeThatIsNamedAsARateShowsALoss`, `TestAPartialLossInACounterIsNotHealthyUnlessItIsOfProbes`, `TestUpgradeAddsGaugesThatAreNamedAsRates`,
  `TestFixedBugsOfGeneratedCases`. `TestKnownBugsOfGeneratedCases` has what is open.
- **Cost.** One rebuild of the cells of services with such a gauge. A fall of demand in a service without spans is `inconclusive` unless earlier days show it.
