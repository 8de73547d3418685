# Small errors of the web UI

Status: fixed

**Found by** an independent model tester.

| Symptom | Fix |
|---|---|
| A group had another colour in each chart. | The colours are assigned once for all charts of a selection. |
| Evidence without records opened blank. | It says so. |
| A drag over a whole chart showed an error of the API. | It is compared with as much earlier time. |
| An End without a Start was refused once it was 15 minutes old. | The default Start follows the End. |
| The axes of a day had no dates. | They have from 12 hours. |
| Cluster omitted the upload backlog, the under-replicated count and the warning about versioning. | It has them. |
| Just after a kill, the status advised checking certificates. | It first says that the node may have stopped. |
| "Sign in" stood beside "Sign out" while the node was down. | The link is "Change the key". |

**Test.** `TestExplorerHandlesInputVariants`, `TestServiceFiguresAreOfTheirRange` and `TestSignInAndSnapshotRelease`, seen to fail, and `TestClusterViewFollowsFaults`. The advice and the warning have none.

**Cost.** None.
