# Who decides what the mover does

## Problem

Rewrites, moves and repairs must use all nodes without two of them doing the same work, must survive the loss of any node, and
must stay cheap with 14 days of warm parts in the catalog (865,000 entries at the full load).

## Options

| Option | Why not, or why |
|---|---|
| Each node owns the parts that hash to it | No coordination, but the cross-shard merge needs the parts of all shards in one job, and eviction, rebalancing and the rate limit need a view of all disks. Not built. |
| Job leases in the catalog | Exact, but adds replicated state, an expiry rule and two commands per job, to prevent work that is already harmless. Not built. |
| **One planner without durable state** | Chosen. The catalog already refuses a rewrite whose inputs are not live and a move whose locations have changed, so a failover costs only the jobs in flight. |

The planner is the node with the lowest ID among those that are up, which every node derives from its own replica of the catalog.

## Cost of a pass

`go test ./internal/tier -run '^$' -bench PlannerPass -benchtime 4x`, 865,000 parts on 24 nodes, on a shared 32-core AMD EPYC VM.

| Version | Pass | Time | Merges are planned every |
|---|---|---|---|
| One kind of pass, followed by a pause of 20 times its duration | complete | 1.30 s | 27 s |
| Merge passes between the complete ones | complete | 1.00 s | |
| | merges only | 0.11 s | 0.7 s |

The intervals are computed from the times. We had guessed 30 ms for a complete pass. Half of the time is the sort by ID in
`ListParts`, and most of the rest is the search for rebalancing moves. The two complete figures are the same code and differ by noise.
A complete pass repeats without the pause while a repair or an admin compaction waits. An incremental planner fed by the change feed
would remove the scan; it is not needed at this size.

## Failures found

- **An orphan check that could delete a new copy.** The first version listed the files, called `Sync`, and deleted what the catalog
  did not know. `Sync` can be answered by a deposed leader, so the state could lack a reservation that another node had just
  written here. Found by reading `Sync`, not by a test. A file is now an orphan only if its ID is below the state's next copy ID,
  which is correct for a state of any age. `TestAbandonedAndUnknownFilesAreDeleted` covers it.
- **Moves to disks that were already full.** With 1.3 MB disks, 12 rebalancing and eviction jobs in 45 s failed with "disk is full".
  The planner computed loads from the manifest, which is right for choosing what to evict (garbage is about to go) and wrong for
  choosing a target (garbage and uncommitted copies are still there). Targets now use the larger of the manifest's and the node's figure.
- **One unreadable part would block every merge**, because a job takes the oldest 128 flushed parts. Each failure halves the job, so
  the part ends up alone. `TestUnreadablePartDoesNotBlockOtherMerges` covers it.
