# A rollout was blamed when its service got no requests

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** All requests stopped upstream during a harmless rollout, and that release was the cause of its callee's loss, at 0.78.
- **Cause.** The fix for [releases that stop their calls](investigation-release-drops-calls.md) compared the caller's calls per second, whatever its own requests did.
- **Fix.** The calls must have fallen beyond the caller's requests, and beyond those of each operation that is frequent enough to have made them.
- **Test.** `TestARolloutIsNotBlamedForTheLossOfItsOwnRequests`, seen failing. `TestAReleaseThatStopsItsCallsIsBlamed` has the opposite.
- **Cost.** If another frequent operation stops, a release is blamed only if the loss begins with its rollout.
