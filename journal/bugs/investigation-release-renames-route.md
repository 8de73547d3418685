# A release that dropped its calls was missed if it renamed its route

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** The callee was the cause, instead of the release of its caller.
- **Cause.** [An earlier fix](investigation-rollout-without-requests.md) took the end of the old name for a loss of demand.
- **Fix.** The requests of new operations count as those of an operation that has lost its own.
- **Failed attempt.** Counting the growth of any operation blamed a harmless rollout when the demand shifted between two routes, as an independent model tester found.
- **Test.** `TestAReleaseThatDropsItsCallsIsNamedIfItRenamesItsRoute` and `TestARolloutIsNotBlamedForAShiftBetweenItsRoutes`, seen failing.
- **Cost.** None. If another frequent route stops during the rollout, the callee is still named: the rollups do not show which route made the calls (`investigation_release_drops_calls`).
