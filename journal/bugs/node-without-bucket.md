# A node without the bucket stopped moves silently, and failed reads of manifest files

Status: fixed

Found by model reviews of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A planner without `object_store.url` moved nothing to the cold tier, and the status had no problem. | The status named such a node only once there was cold data. | It also does if another node has a URL. The moves still wait for the correction. | `TestNodeWithoutTheBucketOfOthersIsAProblem` |
| A node that the bucket refuses failed the reads that need a manifest file. | Only scans failed over; the coordinator reads those files itself. | It reads a whole file through up to three other nodes. | `TestNodeWithoutTheBucketReadsAFileThroughAnother` |
