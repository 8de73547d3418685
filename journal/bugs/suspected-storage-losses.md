# Suspected losses that did not occur

Status: fixed

**Found by** independent model testers, by reading the code.

| Suspicion | Result |
|---|---|
| Parts inside a restored manifest file lack `FinalLevel`, so a merge deletes objects of the source cluster. | The planner merges only parts with a catalog entry, and a listed part never gets one again. |
| A merge stores warm or cold rows as hot while the planner lacks the tier ages. | An output is never above the tier of its inputs (`TestMergeWithoutTheTierAgesKeepsTheTier`). |
| A planner without `object_store.url` loses data. | It plans no cold move, backup or deletion, and the status has the critical problem `object_store`. Merges keep the tier, in the same test. |
| An unreachable planner stops the mover. | For about 40 s, until it is lost. Repairs, moves and backups then resume, and the status names the node throughout. |

The suspicions that held are in [half of the members down](half-of-members-down.md), [abandoned backups](abandoned-backup-cases.md) and
[an accepted loss](lost-index-beside-surviving-parts.md).
