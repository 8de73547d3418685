# A stalled application behind an agent got its caller blamed

Status: fixed

Found by an independent model tester. A callee's exporter stalled for 40 s, and the caller's harmless release was the
cause.

**Cause.** Heartbeats kept the stream `current`, and only a lagging callee counted as unseen.

**Fix.** `DeliveredThrough` is at most every open watermark, whatever the state, and absence is evidence only before it.
The state stays `current`, because the agent cannot tell a stall from an idle application.

**Cost.** Behind agents, a cause that rests on missing records or on a healthy callee comes 50 to 125 s later.

**Test.** `TestDeliveredThroughFollowsEveryOrigin`.
