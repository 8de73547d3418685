# A limited erasure of over 256 matches was incomplete before `finalize-upgrade`

Status: fixed

**Found by** an independent model tester.

**Symptom.** At cluster version 5, `--cards --service checkout` with 300 numbers is `incomplete`. Release 0.5.0 gave `complete`.

**Cause.** Alerts of other services lose only the collected matches. Until finalization, the catalog must apply the limit of 0.5.0 to them, and has one flag for all omitted values.

A node of 0.5.0 collects no match at all, so during a roll such an alert could also keep a value under `complete`. That was found by reading.

**Fix.** An erasure that begins before finalization collects no matches, and masks every match in alerts and incidents, as 0.5.0 does, and as it already did in the states of rules. A higher limit would make the replicas of the catalog differ.

**Cost.** The [fix for the alerts of other services](limited-erasure-masks-alerts-of-other-services.md) applies to the matches of patterns, values and cards only from `finalize-upgrade` on.

**Test.** `TestMatchesOfALimitedErasureFitTheCatalogBeforeFinalization` and `TestErasureFromBeforeFinalizationLeavesNoMatchInAlerts`, which failed without the fix.
