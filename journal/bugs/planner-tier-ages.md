# One node's shorter tier ages moved data for good

Status: fixed

Found by a model developer's review. While a node with a shorter `tiers.hot` or `tiers.warm` was the planner, parts moved by its ages.

**Cause.** The planner used its own configuration, and rows never return to a higher tier.

**Fix.** The planner fetches the ages of all nodes and uses the longest. It moves nothing by age until half of the other
running nodes have answered. Nodes of 0.3.0 report no ages, and a new planner does not know those of a node that is down,
except its predecessor: a tester showed that the planner's own restart moved parts, so every node now fetches the planner's ages.

**Cost.** A shorter age applies only after the last node's restart. The planner calls each node twice a second.

**Test.** `TestShorterAgesOfThePlannerMoveNoPart`, `TestSuccessorOfThePlannerKeepsItsLongerAges`.
