# Adding shards to a running cluster

## Problem

A default `admin init` created six shards, permanently. Six leaders then decode everything, however many nodes join.

## Options

| Option | Decision |
|---|---|
| Create thousands of shards at first | Rejected. Each flushes every 30 s, and has an entry in every epoch. |
| Rehash to any count | Rejected. Nearly every source moves, and each new shard waits for several old ones, so one without a quorum stops much of the ingest. |
| Send only new sources to new shards | Rejected. Hosts live for years, and every node would need a directory of sources. |
| Look old retries up in the old shard | Rejected. A conflict, a spilled stream and an expired row each need the batch index too, and the old shard would be a dependency for 13 months. |
| **Split each hash range into equal parts; a child reads its parent's batch index files** | Chosen. The count can only be multiplied. |

## Design

The catalog creates the children as *pending*: they count in no coverage clock, and hold no snapshot. Each parent's leader then

1. checks that its children answer, and flushes;
2. commits a *fence*, after which it refuses the children's hashes and changes none of their streams, and flushes;
3. commits copies of those streams to each child, which flushes;
4. commits their removal, and flushes;
5. tells the catalog, which routes to the children.

A flush raises the shard's next cut. So no step waits for a seal, and yet every epoch has each stream, with all its earlier batches. Two
copies are equal, so coverage can join them in any order. Any later leader repeats the steps. A forwarding node with an old catalog gets the
fence's refusal, and waits up to 3.5 s for the new route.

Three things keep the initial count. The names `@shared-N` do, because they are in the deduplication keys; an added shard gives such a stream its own
session. The shards that collect the origins of spread batches do, because origins left behind would be reported as forgotten. So a cluster that began with six
shards evaluates coverage on six nodes rather than eight. And the batch index files of a backup keep their labels unless their range is narrower.

## Traps

- A stream's first log index orders the sessions of a source, and a child's log starts at 1. A child therefore adds its parent's fence index.
- A batch that was checked before the fence can commit after it. Such an entry has no effect, and is checked again.
- A deposed leader can repeat a handover after the child has spilled or passed on those streams. The child ignores all but the first.
- The shortcut for a batch that is newer than all of its source needs the times of the parent's shared streams, which do not move.
- `admin recover` can restart a shard from a table without the fence. The recovery takes it from the catalog.

## Checks

Three nodes on one machine went from 3 shards to 12 in 2.2 s, at 147,000 records a second. The slowest acknowledgement took 461 ms, none was retried, and
the count was exact. That is one run. `TestShardsAreAddedDuringFaults` doubles the shards three times, each during a kill, pause, partition or lost disk.

`TestSplitsMatchModel` passed at its first run, so rules were removed one at a time:

| Removed rule | Failing seeds of 40 |
|---|---|
| A child reads its parent's batch index | 40 |
| It gets the times of the shared streams | 39 |
| It flushes before the removal | 20 |
| It offsets the first indexes | 11 |
| No effect after a fence; no spill until the removal; a repeated handover is ignored; the parent flushes before the handover | 0 each |

The last four need a narrow interleaving, and have their own tests. `admin recover` is tested at three moments of a change, but not at each step of one split.
