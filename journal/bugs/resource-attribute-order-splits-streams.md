# The order of resource attributes split streams

Status: fixed

**Found by** an independent model tester (`resource_attribute_order_splits_streams`).

**Symptom.** With attributes in another order in each export, as from the Collector's `k8sattributes`, a total outage was `no_anomaly`, and 6 series exceeded `max_series: 100`.

**Cause.** Rollups, the series limit and the choice among redundant servers hashed the bytes of a resource.

**Fix.** They share `block.HashResource` and `block.HashStreamOrigin`, which add up the hashes of the fields. Sorting in the decoder would not correct stored rows.
The [check of old cells](exemplar-resets-counter-in-investigations.md) finds the services with two orders of one resource.

**Cost.** At `finalize-upgrade` every cumulative stream gets a new ID, so the next points are summarized from rows. Parts still store each order as an origin, and the order within a nested map still counts.

**Test.** `TestUpgradeCorrectsCountersWithExemplarsOrReorderedResources`, `TestOrderOfResourceAttributesMakesNoSeriesNew`, `TestReplicasCountOnceInAnyOrderOfResourceAttributes`.
