# Breaking header-only followers and projections

An engineer who wrote none of the designs of 0.7.0 read their code, and then ran whole clusters in virtual time against their promises.

## Found

| Bug | Found by | Outcome |
|---|---|---|
| With seven voters, three got only headers. The removal of two holders then left two payloads among five voters, so two lost machines could lose a batch. | Reading. The rule for removals assumed at most six voters, but a group adds both replacements first while a third voter lags. | Fixed: only a group of five has holders. |
| A read that waited for an attaching rollup replica spun with the follow task, for up to a minute. 0.6.0 has the same loop. | The clock of one simulation stopped. | Fixed |
| A recovery that restarted the catalog and a shard without its log gave up logged flushes only in its second command. It reported their rows twice. In one seed, it also rejected the resend of a flush without reporting a lost index. | The report had more lost rows than were missing. | Fixed |
| An episode of under 6 minutes can page twice without a stall: 2 of 6 did, with a sender that delivers every 30 s. | Reading, then a simulation | Known issue `short_episode_pages_twice` |

## Tried

The tests are in `test/sim`, and run three seeds by default.

| Test | Faults | Check | Seeds |
|---|---|---|---|
| `TestLossOfTwoMachinesLosesNoBatch` | Four times two destroyed machines with the payloads or the files of a flush, during one of 12 disturbances: slow holders, drains, cut links between holders, lagging followers, merges, a backup, a bucket outage, an added shard, or a power loss of all | Each batch once, resends are duplicates, pins keep their counts, rollups equal a scan | 30 |
| `TestResendsRestoreTheBatchesThatARecoveryGivesUp` | Three such machines, `admin recover`, and two resends of all batches | No record is doubled, or missing without a rejection | 36 |
| `TestRollupsEqualAScanDuringRandomFaults` | Those of `TestRandomFaults` | The log counts of `/api/v1/services` equal a scan of the same snapshot | 15 |
| `TestProjectionsReplayWithLateRowsAndFailingNodes` | Six kinds of incident, 30% of the senders 25 to 55 s late, killed and partitioned nodes | The right cause, evidence that replays, and the same bytes without caches | 15 |
| `TestErasureRemovesItsValueFromAnalysesAndProjections` | An erasure of a cause's log line, beside investigations | No record or later result has the value | 1 |
| `TestEachEpisodePagesDespiteStallsAndFailovers` | A stall around each of three episodes, and a kill during the catch-up | Alertmanager has each for its duration, or gets the further alert | 15 |

All pass with the fixes. With the repetition of flushes disabled, the first test fails at its first seed.

After the recoveries, each lost batch was stored again exactly once. In 12 of the 36 seeds, a batch index was lost too, and resends of surviving batches were reported as rejected.

Wrong guesses: a reverted disk cannot get headers in place of the payloads that it has forgotten, and a pin's coverage does not depend on the two files of a merged flush.

## Tests that became weaker

- The roll from the previous release had four nodes, and so three voters. It now has five, so it runs the gates of header-only entries and logged flushes against 0.6.0.
- `TestRollingUpgradeAndRollback` no longer has a new command, format or query rule in its later release. The roll from 0.6.0 has new commands and formats, but no test rolls to a changed query rule that keeps its pins.
- `TestDamagedObjectIsRestoredBeforeAFileIsDropped` no longer corrupts the object before the move to the warm tier, which [checks only its size](fewer-copies-and-downloads.md).
- `TestCachedEvidenceDoesNotOutlastAnUpgrade` is deleted, although the cache key still has the cluster version. No query rule differs between versions 6 and 7.
- `TestLeaderHandsOverWhileItsDiskIsFull` no longer checks that the full node is not chosen again.
- The mover's tests of parts from before 0.5.0 and 0.6.0 are deleted. Such data must still open, and no test checks that it then gets its object or third file. The mover can no longer write those layouts. The same states of a part are tested after an outage of the bucket and after a lost node.

## Not tried

The simulated fleet has 20 services, so no projection of a large or stale record ran. Projections were compared with the generator's cause, not with a search. Tenant isolation was only read.
No simulation here has a restore, an accepted loss of objects, a reverted disk, an erasure during the loss of machines, or lost machines before `finalize-upgrade`. Virtual time has no overload.
