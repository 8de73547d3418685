# A returning node repairs first

## Problem

After a zone returned at the full load, one node had 52 incomplete partitions for 2 minutes, and the survivors served all reads for 4. An incomplete
replica is no owner, and only an owner's copies had a higher class than `read`, which the senders' catch-up starved.

## Decision

A separate task copies the gaps of the last 30 to 90 minutes from the other replica, in the class `flush` on both nodes. It cancels a background step that holds the turn.
`IsCatchingUp` is true until a pass finds nothing to copy, and keeps leaderships away. It does not wait for gaps that need rows, which could take as long as the overload.

| Rejected, and not built | Why |
|---|---|
| A higher class for the existing rebuild | Its round takes the history of the finest layers before the recent coarse ones, and a starved step blocks it. |
| All 8 days in the class `flush` | A replacement for a lost machine would hold back the ingest of its peers for as long. The bucket has those files. |
| Rebuilding from rows in that class | It costs as much as the ingest of those rows. |

Reading the code showed two more waits:

- If the survivor lacked one service in a minute, it left that to the returned replica when that was the preferred one. The returned replica could then not copy the minute, and scanned
  the rows of the whole partition. Now the replica that lacks less rebuilds.
- A query on a node with a lagging replica waited 10 s before it asked the other one. It now waits 100 ms.

## A wrong first version

A current replica that was 15 s behind first copied whenever its peer was current. After a stall of both, the slower one then discarded what a short catch-up would have kept, and an existing test failed.
It now copies only if it lacks the delivery of a flushed entry.

## Evidence

A unit test repairs an outage of 3 minutes while ingest holds all CPU slots, without reading a part. In virtual time, three zones have no gap and no scan of rows
30 s after one returns. The duration of a repair at the full load was not measured.
