# A new or steadily late instance got its caller blamed

Status: fixed

Found by an independent model tester. A callee's spans were 30 to 40 s behind. It was 20 s old, had logged before its
first span, had been late from its start, or used tail sampling.

**Cause.** Only origins that were lagging, or had sent for 3 minutes, lowered `DeliveredThrough`.

**Fix.** Every origin does until it is retired: to its newest record if it has not paused since its own first one or for
3 minutes, and otherwise by its arrival delay.

**Cost.** During a rollout, causes that rest on missing records come up to 2 minutes later.

**Test.** `TestDeliveredThroughFollowsEveryOrigin`.
