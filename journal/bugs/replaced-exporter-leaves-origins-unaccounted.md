# A replaced exporter left the pods that it described unaccounted

Status: fixed

**Found by** an independent model tester (`replaced_exporter_leaves_origins_unaccounted`).

**Symptom.** After kube-state-metrics got a new address, each running pod kept an `unaccounted` origin of metrics.

**Cause.** Its series are origins of the workloads, but the marker of `up` ended origins only in the exporter's own service.

**Fix.** The marker is also a fact about the target. It ends each instance that has only metrics of that target, in any service.

**Cost.** One more fact for each removed target, for a day. A fact's name takes 80 bytes instead of 48 in each cached partition.

**Test.** `TestMarkerOfAnExporterEndsOnlyTheSeriesThatItHasDescribed`.
