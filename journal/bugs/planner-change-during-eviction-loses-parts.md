# Two planners put both copies of a part on one node

Status: fixed

Found by an independent model tester. The node with the lowest ID restarted during an eviction. `under_replicated` then
stayed above 0 with all nodes up, and one lost disk lost 6 of 100 parts.

**Cause.** The old and the new planner each moved a different copy to the same target. `relocatePart` checked only that
the removed copies existed, and the planner counted locations instead of nodes, so it never repaired the result.

**Fix.** From cluster version 4, the catalog accepts an addition only if it leaves one object or one file on each of two
nodes, and a removal only if a copy remains on a node that is not lost. At every version, the executor runs one move of
a part at a time and compares its plan with the current catalog before it commits. The planner counts nodes, so it
repairs the parts that 0.3.0 misplaced, and removes surplus copies.

**Cost.** Until `finalize-upgrade`, one more catalog barrier per move, and two executors can still race for some
milliseconds; the next pass repairs that.

**Test.** `TestRelocationKeepsOneCopyOnEachOfTwoNodes`, `TestMoveOfASecondPlannerIsRefused`,
`TestPartsThatAnEarlierReleaseMisplacedAreRepaired`.
