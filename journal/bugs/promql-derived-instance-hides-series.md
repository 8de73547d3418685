# A derived `instance` or `job` hid series

Status: fixed

**Found by** an independent model tester.

**Symptom.** Points that differ only in an attribute `instance` became one series, so `min` of free disk space was 80
instead of 2.

**Cause.** Labels derived from the host or the workload overrode attributes, as only `service.instance.id` and
`service.name` do in Prometheus.

**Fix.** The attribute is the `instance` if another label has the host. Otherwise it becomes `exported_instance`,
because the hosts would merge instead. An attribute `job` under a derived workload becomes `exported_job`. Letting it
win, as in Prometheus, was rejected: no `job` matcher could then prune parts by service.

Nodes match labels, so the rule starts at cluster version 4. The cost is a second set of translation caches, which fills
only before that.

**Test.** `TestDerivedLabelsHideNoPointAttribute`, `TestRandomQueriesAgreeWithPrometheus`,
`TestEpochOfVersion030HasTheLabelsOfThatRelease`.
