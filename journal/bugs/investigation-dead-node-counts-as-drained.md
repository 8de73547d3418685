# A dead node counted as drained if its last spans were lost

Status: fixed

**Found by** an independent model tester. No release had it.

**Symptom.** A node whose exports were 90 or 200 s behind died. The causes were the two services with a pod on it, the first at 0.99, and not the node.

**Cause.** The fix for [drained nodes](investigation-drained-node.md) took every instance whose spans had ended over a minute before the failures for drained.

**Fix.** The callers' spans decide. After a drain, the successful calls have a handler as often as before. After a loss of spans, the instance's share of them has none.
The nearer of both counts, in the search for shared faults and in the comparison of one service's receivers.

**Test.** `TestADeadNodeIsBlamedIfItsLastSpansAreLost`, whose four dead nodes failed without the fix. Its drained nodes are the opposite, also with sampled callees.

**Cost.** One more sample of spans if an instance of the called service had stopped early. If the callee samples its spans independently and has few calls, chance can confuse both cases.
