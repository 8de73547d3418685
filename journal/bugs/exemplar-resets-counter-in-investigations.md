# An exemplar reset its counter in investigations

Status: fixed

**Found by** an independent model tester (`exemplar_resets_counter_in_investigations`).

**Symptom.** With `send_exemplars: true`, a fall from 60 to 3 requests a second was `no_anomaly`, and a healthy service got a cause. Metadata added `unknown_service` to the scope.

**Cause.** Prometheus sends an exemplar without a sample, and rollups read that row as the value 0. Each reader had its own idea of a point.

**Fix.** `block.MarksPoint` decides for rollups, native aggregates, coverage and the series limit. Rollups follow the cluster version of the epoch, which a request for
partials states for each range. Cells of 0.5.0 become unchecked at `finalize-upgrade`, as those of 0.4.0 did. Their first read finds the services with a remote write exemplar
or metadata, whose cells become gaps. Raising the format version instead would rebuild every service and signal.

**Cost.** The bug remains until `finalize-upgrade`. The first read of each old time scans the times, origins and exemplars of its metrics, once per node. Snapshots from before
read unchecked cells from rows. The bucket's copy lacks the activity, instances and metrics of a time until it is checked.

**Test.** `TestUpgradeCorrectsCountersWithExemplarsOrReorderedResources`.
