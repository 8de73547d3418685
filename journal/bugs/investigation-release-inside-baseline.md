# A baseline that had the fault cleared its release

Status: fixed

**Found by** an independent model tester (`baseline_inside_fault_clears_release`).

**Symptom.** A canary that had failed 20% of its requests throughout both windows was in `ruled_out`, with `no_anomaly` and no gap.

**Cause.** Equal windows counted as proof, and hosts and versions were compared with each other only without a given baseline.

**Fix.** They are now compared with any baseline, so the canary is the cause. A release that has run for most of the baseline is not ruled out, and `gaps`
says why. A host that has always failed more than the others is therefore also a cause under a given baseline, as it was without one.

**Cost.** Under a given baseline, a host that has always failed more than the others is now a cause.

**Test.** `TestAReleaseInsideTheBaselineIsNotRuledOut`.
