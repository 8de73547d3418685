# Investigations delayed the alerts of other tenants

Status: fixed

**Found by** an independent model tester.

**Symptom.** While 200 users investigated, another tenant's rules ran at half their rate and fell minutes behind, with the health `ok`.

**Cause.** Rules ran in the class `read`, which has 5% of the slots beside investigations.

**Fix.** They run in the class `investigation`, in which tenants take turns, at most four of a tenant on a node. A class of their own was
rejected: the order of the classes is their number between nodes. A group that is a minute beyond `max_wait` is listed as failing. Cost: heavy
rules now precede merges and dashboards, and count toward the backlog that limits investigations.

**Test.** `TestRulesTakeTurnsWithTheInvestigationsOfAnotherTenant`, `TestGroupFarBehindItsTimeIsNotHealthy`.
