# A merge could exceed a small memory budget

Status: fixed

**Found by** a reading of the documents (`merge_exceeds_memory`).

**Symptom.** Below 6 GiB of `node.memory_bytes`, one merge could need more than the share of all merges.

**Cause.** The sizes of a task, of its outputs and of its buffers did not depend on the budget. A reservation above the share is cut to it, and the merge runs alone.

**Fix.** Each of those sizes is at most 1/48 of the budget. Backpressure keeps the unscaled size of a task, so it starts no sooner. Scaling only on the
worker was rejected: the cache of its inputs would be smaller than a task, and would fetch a small cold part again for each range.

**Cost.** Below 6 GiB, there are more parts, and below 1.5 GiB, smaller blocks. A small worker under a large planner can read remote inputs once for each window.
Below 512 MiB, the minimum of 64 MiB for decoded blocks and for indexes remains.

**Test.** `TestMergeTaskFitsTheMemoryBudget`, which was an expected failure. It checks the merge's estimate, not its measured memory.

A check with 120 records of 66 MB once gave no verdict in 700 s. That is no hang: it runs 31 compactions, each of which took 20 to 22 s, and 23 to 28 s with 0.5.0.
