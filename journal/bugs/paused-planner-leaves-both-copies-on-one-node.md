# A paused planner left both copies of a part on one node

Status: fixed

Found by an independent model tester. The planner paused for 4 s during a repair. After the next lost disk, 12 of 900
parts had two files on one node, and were never repaired.

**Cause.** Two planners repaired the same part, and the catalog accepted both additions. The planner, the rebalancer and
the scrub assumed one location per node.

**Fix.** As in [the eviction bug](planner-change-during-eviction-loses-parts.md). The scrub also verifies every
local copy of a part.

**Test.** `TestRelocationKeepsOneCopyOnEachOfTwoNodes` (repeated repair),
`TestPartsThatAnEarlierReleaseMisplacedAreRepaired`.
