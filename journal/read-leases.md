# Read leases

**Problem.** A node that was cut off from the catalog answered under a released snapshot, in 3 of 999 releases of the promise check.
A node also trusted its newest epoch for as long as the leader answered, even a leader that could not commit.

| Option | Cost |
|---|---|
| Commit a barrier for each read | A round trip and an fsync on every node that an investigation reaches |
| Trust the change feed for 3 s | Wrong: a deposed leader answers it too, and a release returned after 0.5 s |
| **A lease in the heartbeat's response** | No request per read. A release waits until each node has applied it or is marked down. |

The lease ends 3 s after the proposal of the last committed seal, not after the heartbeat. That covers both a deposed leader and full
disks. A node without a lease falls back to the barrier.

The price is availability: pinned reads now stop 3 s after the catalog loses its quorum, and a release during the first 3.5 s of a
node's outage waits for the rest of that time.
