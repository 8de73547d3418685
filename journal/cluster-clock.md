# One clock for the cluster

**Problem.** The [third promise check](independent-promise-check.md#wrong-clocks) failed in three ways, each from one node's wall clock.
A search for the rest of that kind found more:

| Use of a local clock | Effect of a wrong one |
|---|---|
| The time of a log without a timestamp | Stored at the wrong time; 500 days behind, retention deletes it |
| "now" in PromQL, LogQL, Jaeger, investigations and the web UI | An empty result from that node |
| Tier ages | A fast planner moves every part to the cold tier, for good |
| The time of a stored investigation; `Date`, which bounds the agent's watermark; epoch age metrics | 503 or early expiry; delay; false alerts |
| The start time that limits the lookup of batches from 0.2.0 | A duplicate across the upgrade, also from a sender 10 s ahead |

Two more needed no wrong node. An index file could expire by a sender's old time while its rows, dated at receipt, remained. And after a
backward step of the median, the last report of a cut-off shard lay in the future, so the shard looked current.

## Options

| Question | Option | Decision |
|---|---|---|
| A node's time | The newest seal | Rejected. After downtime or in a partition it is old, and looks like a fast local clock. |
| | **The committed seal's time in each heartbeat response, plus monotonic time** | Chosen. It is a lower bound, so it also dates shard reports. |
| The first seal | Wait for a majority of clocks | Rejected. Two fast clocks among the first three of five still win. |
| | **Wait until the missing clocks cannot change the median** | Chosen. A node stops being expected after 3 s. |
| The window of reused IDs | The cluster time | Rejected. It steps when most clocks do. |
| | Files by their commit time alone | Rejected. A backfill's file is cold at once, so new batches would depend on the object store. |
| | **File IDs under the retention clock at the flush** | Chosen. It never steps forward. Commit times only exclude files while it lags. |

A node uses its own clock while that is within 5 s of the estimate. It is ready only once it has the cluster time. Until then, its
shards accept only batches that declare a watermark and date every record.

## Result

`inject_faults.py --wrong-clocks`, 5 nodes on loopback, 300 s, seed 51: before each of 20 faults, one clock moved ahead and another behind, by up to
500 days. There was no violation in 74,611 batches, 2,045 reused IDs, 580 pins and 36,850 repeated reads.
Seed 52, with 16 kinds of fault and 80,321 batches, had none either. Nor had seeds 600 to 602 of the fault suite with only clock faults.
