# Combining watermarks with a versioned manifest

## Problem

A snapshot must fix three things that change independently: which rows exist, how far each source has got, and which
files hold the rows. At full load there are 180,000 streams, 30,000 batches a second and 2 TB an hour of rewrites, and
any of 14,400 epochs in a lease period can be pinned.

## Options

These were compared on paper, from the designs of Scalog, RisingWave's Hummock, DuckLake, Iceberg, SlateDB and
Materialize's persist. Only the last was built; the sizes are arithmetic, not measurements.

| Option | Why not |
|---|---|
| A barrier through all nodes, and a flush per epoch (RisingWave) | One stalled node stalls every source. Two flushes a second on 96 shards make 16.6 million files a day. |
| Watermarks inside each manifest version (Paimon, Hummock) | 180,000 streams at 16 bytes are 2.9 MB per epoch, or 41 GB for a lease period. Deltas still put 30,000 updates a second through one Raft group. |
| A manifest file per snapshot (Iceberg) | A pin becomes a write to an eventually consistent store, and expiry does not see running readers. |
| Hold every file retired since the oldest pin (Hummock) | One forgotten pin keeps all intermediate merge levels. |
| **An epoch is a vector of log cuts (Scalog); parts carry epoch intervals (DuckLake)** | Chosen. |

The watermarks are a function of the cut: the stream table is shard state, so the catalog stores three integers per
shard and epoch and nothing per source. A pin is one epoch number.

## Decisions made while building it

**No separate lifetime for coverage sections.** The first sketch kept each flush's coverage section as a file of its
own. It is unnecessary: an epoch whose cut lies inside a flush was sealed before that flush committed, so it already
retains the part for its rows. The one extra case is a cut equal to the start of the flush, which reads no row but needs
the stream table at that index. Retention therefore tests `cut >= start` where visibility tests `cut > start`.

**Two replicated clocks, not one.** A single clock that is corrected toward wall time would shorten leases while it
catches up after an outage. The lease clock only adds monotonic elapsed time. The retention clock follows wall time at
no more than 110% of the monotonic rate and never runs backward.

**A pin's deadline is set by the next seal.** Using the clock reading at the pin cuts the lease short by the time since
the previous seal, which is unbounded while seals stall.

**Signed snapshot IDs instead of tombstones.** The API distinguishes 404 from 410. Tombstones need a size limit, past
which 410 turns into 404. An HMAC over tenant and catalog index needs no state and also hides other tenants' IDs.

**Every node replays the command log.** The alternative was a separate delta format for followers. Replaying the same
commands into the same state machine needs no second code path, and lets each node plan locally. The cost is the whole
catalog in every node's memory, which is why old cold entries move to manifest files (`catalog-size.md`).

**Row counts must balance in a rewrite.** The state machine refuses outputs whose row count differs from the inputs',
so a merge bug stops compaction instead of losing rows.

## Check

`TestEveryReadableEpochReadsEachRowOnce` drives random appends, stale reports, flushes (stale ones too), rewrites,
relocations, deletions, pins and restarts, and compares every readable epoch with a model.
