# A release that stops calling a service is missed

Status: open

**Found by** the accuracy family `release_drops_calls`.

**Symptom.** The release was the cause in 3 of 16 cases. Five blamed the callee or a service behind it, and most others ruled the release out.

**Cause.** The loss grows with each new instance, so its onset was too long after the start of the rollout. A silent callee was provisional, and so explained no
loss downstream. A release was ruled out by its own service's symptoms alone.

**Fix.** Partial: 10 of those 16 are right, none blames the callee, and 3 are `inconclusive`. An onset at any time of a caller's rollout counts as immediate. A
loss downstream confirms a silence [if the callers have stopped their calls](investigation-silence-confirmed-by-other-demand.md). An unexplained loss keeps the releases of the callers undecided.

**Open.** Two give `no_anomaly`: no series of a callee has a clear loss. Only a test of each caller's calls per request would show them, and a new cache gives
that data too. An independent model tester found that the callee is named if another frequent route of the caller stops during the rollout: the
loss of that route counts as lost demand. So does that of a route whose requests the release moves to an existing one. Crediting the rise of existing routes
was tried and undone, because it blamed a harmless release for a shift of the demand.

**Test.** `TestAReleaseThatStopsItsCallsIsBlamed`. `TestKnownBugsOfGeneratedCases` and `TestKnownBugAReleaseThatDropsItsCallsIsMissedIfAnotherRouteStops` have the expected failures.

**Cost.** None.
