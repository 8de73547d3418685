# Verifying files after a restart, and scrubbing objects

## Problem

A restarted node verified checksums for 2 s and left the rest to the scrubber, which needs 35 hours per terabyte at 8 MiB/s. Until then,
`under_replicated` was 0 with corrupt files on the disk. Objects were verified only when they were written.

## Files

| Option | Verdict |
|---|---|
| Not ready, or counted in `under_replicated`, until every file is verified | Exact, but each step of a rolling restart would wait hours for a warm node. Not built. |
| **All sizes and a random 2 s of checksums before readiness; then the rest at 256 MiB/s, and without a limit once one file is damaged** | Chosen. The sample finds widespread damage, and a single damaged file is no more likely after a restart than before it. |

A copy that this pass finds damaged leaves the catalog, so `under_replicated` counts it and the planner repairs in parallel.
An operator who wants the first option waits for `unverified_bytes` to be 0. The pass was tested on small files only; its effect on
latency at full load is not measured.

## Objects

An object has no second copy, so a scrub can only report. A loop over all objects, like that over files, would read a small bucket every
minute and bill for it. A pause of days between passes would never end on a planner that restarts more often. Each object therefore has a
fixed time in a 30-day period of the replicated lease clock, from a hash of its key. The parts that a manifest file lists share its time.
At 8 MiB/s, the 3 PB of 13 months at full load are only sampled.

## Review of the promise checker's fixes

A model that had not written them read `ff02c94`, `2c84985`, `d72966a`, `6e771d9`, `3a5fc38` and `f34462e`.

| Commit | Finding | Test |
|---|---|---|
| `ff02c94` | A corrupt file was removed even if the other copy was on a lost node, which deleted the last bytes of the part. | `TestReconcileKeepsADamagedCopyIfTheOtherIsLost` |
| `ff02c94` | A truncated file beyond the 2 s, and a read that failed with `EIO`, left their locations in the catalog. | None of their own; they take the path of a corrupt file. |
| `3a5fc38` | An outage was measured up to the present, so one failed request on an otherwise idle node became an outage 3 s later. | `TestOutageDetector` |
| `f34462e` | Only archived parts exempt a node from being marked as failed, so an outage of the object store still marks the nodes that read other cold parts. That changes only where work runs. Not changed. | |
| The other three | None. | |
