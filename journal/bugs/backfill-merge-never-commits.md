# A merge with 14,040 cold outputs never committed

Status: fixed

Found by an independent model tester. 12 tenants backfilled one record per day and signal for 390 days. The merge
uploaded 9,400 objects in 10 minutes, lost its reservations and started again.

**Cause.** All outputs must commit together, each upload waits for the bucket's visibility delay, and one flush cannot
be split by inputs.

**Fix.** A task writes to the bucket for one minute, and its remaining outputs to the warm tier. Each of those then
moves with a commit of its own. Splitting by estimated outputs was rejected, since it would not help a flush of many
tenants.

**Cost.** The later outputs are written to two disks first. One merge must still write all its outputs to disks within
10 minutes.

**Test.** `TestMergeWithManyColdOutputsCommitsWithoutWaitingForThem`.
