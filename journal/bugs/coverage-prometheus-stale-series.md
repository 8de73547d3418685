# A resolved alert made its service inconclusive

Status: fixed

Found by an independent model tester. After an alert on `sum by (job)` resolved, a Pushgateway group was deleted, or a
target without `up` was removed, the origin stayed `silent`.

**Cause.** Only the staleness marker of `up` ended an origin, and these origins have no such series.

**Fix.** Any marker can end an origin without a host, which is what rules that aggregate over instances write. The
marker of `push_time_seconds`, which a Pushgateway exposes for each group, counts like that of `up`.

A host with neither series is [another bug](removed-target-without-up-stays-silent.md).

**Cost.** An origin without a host that stalls directly after a marker is retired after 2 minutes, as in 0.3.0.

**Test.** `TestMarkersEndRuleResultsAndPushgatewayGroups`.
