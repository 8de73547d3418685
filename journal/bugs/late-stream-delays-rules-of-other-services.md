# One late stream delays the alerts of every service

Status: fixed

**Found by** an independent model tester. 0.5.0 does not have it.

**Symptom.** A stream of another service on another host was 30 or 50 s late, and the rule `depth{job="ontime"} > 0` lagged by as much, against 2 to 4 s. Beside a stream that stalled for 85 s,
a page came 83 s after its onset, against 10 s.

**Cause.** Rules wait for `CoveredWithoutStops`, which includes the [wait for every stream with watermarks](complete-window-ignores-lagging-source.md), because a pod of the service can have started on the late host.

**Fix.** A group whose rules all name their services waits for `CoveredByOwnOrigins`, as in 0.5.0 and as the manual promises. Other groups wait for every stream.

**Cost.** Such a group can again lack the first records of a pod that has started on a late host, and its recorded samples [are never corrected](incomplete-samples-stay-low.md). That is rarer than a late host, which
delayed every page. Avoiding both takes two evaluations of one time: an early one that fires, and a late one that records and resolves.

**Test.** `TestLateStreamDelaysOnlyTheRulesOfItsService`, which replaces an expected failure.
