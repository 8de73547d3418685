# One node's shorter tier ages were not reported

Status: fixed

Found by a model, while fixing the same mistake for retention. By reading: a node with another environment's
`tiers.warm` moves data to the bucket for good once it is the planner.

**Cause.** Nodes' ages were never compared.

**Fix.** The status has the warning `tier_ages_differ`. The planner still uses its own ages, since a move loses no data.

**Test.** `TestDifferingTierAgesAreAProblem`.
