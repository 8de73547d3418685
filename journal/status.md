# Status of 0.5.0

No issue is resolved. **Investigations are more accurate than in 0.4.0, but about three times as expensive.** That is the first thing to fix, because K's table depends on it.

| Issue | State | Missing |
|---|---|---|
| G | Implemented | `upgraded_pair_counts_twice`; E13 and E16 in part; `slow_clocks_at_creation_admit_old_records` states no doubt. |
| H | Implemented | The 4,000 services (169 of 169) have not run on the present engine. One rollout beside a chance fall of over 10% makes a scoped investigation `inconclusive`. |
| I | Implemented, and [checked independently](independent-check-for-0.5.0.md) twice | The bounded scrub has only Go tests. `history_check` passed its last run, and failed 2 of 4 before it on starved CPUs. In one, a snapshot lacked batches of an agent; spool lag is suspected, not shown. |
| J | Most accuracy gates hold | The misses below. Three vetoes and the backoff and escalation rules remain. There are 58 named parameters, of which 33 are fitted, and dozens of other constants. The engine has 31,000 lines, against 18,700. |
| K | Implemented, but leaders move before replicas, unlike point 5; **the table is missed** | [The full load](faults-at-full-load.md): counts are exact, but a fifth of the investigations fail while a zone is down, and they need over 2 minutes to recover. `slow_node_stalls_cluster` has never passed whole. |
| L | All points are implemented; the live fleet has 12 of 12 | The [unbiased held-out rate](held-out-triggers.md) is 72 to 74%; the later 88% is optimistic. Trigger probabilities are not calibrated. |
| M to Q | Not started | The manual has about 27,800 words. |

## Investigations

[Accuracy](../docs/accuracy.md) has the other rates.

| Measure | 0.4.0 | Now | Target |
|---|---|---|---|
| `bench investigations --seed 4417 --cases own`, alternating runs at ae530811: CPU-s | 13 to 20 | 39 to 67 | No more |
| The same: p99, s | 0.9 to 1.5 | 2.6 to 4.5 | |
| The same: right answers of 200 | 147 to 155 | 162 to 193 | |
| Full load, 200 users: p99, s | 1.04 | 3 to 9 | 1 |
| Held-out healthy cases with a cause | 20% | 2 of 88, and 4 of 165 | 2% |
| Healthy fleets of 400 to 4,000 services with a cause | 19 of 20 | 5 of 40, and 11 `inconclusive` | 2% |
| `injected`, of 120 | 110 | 104 | No worse |
| `fleet`, top-1 of 84 | 82 | 82 with a widened label, and 80 without | No worse |

In one profile, detection took 18%, `answerBreakdown` 10% and `searchChanges` 8%. At the full load, explanation was 57% of the latency.
The fit's tables predate the last changes of the engine.

## Open bugs

[Known issues](../docs/known-issues.md) has them. Those in its lists, unlike those in its tables, have no expected-failure test. The worst:

1. Two simultaneous faults that share an attribute value become one cause. That made 20% of one full-load run's answers wrong; the last run used another seed.
2. A harmless change is named as the likely trigger of up to a third of the generated faults that have none.
3. Lost records that follow a recovery's gap read `estimated`. Whether that permits `no_anomaly` is unchecked.
4. An isolated node stays ready for 12 s.
5. After a zone was destroyed at the full load, senders were 45 s behind, and falling further. The cause is unknown.

## Reproductions

178 of 189 passed at 0eddfa14; there is no complete later run. Of the other eleven:

- `history_check`, `rollup_rebuild_queues_in_bucket_outage`, `investigation_recorded_misses` and `restart_of_all_nodes_under_load` have passed since.
- `reboot_during_drain_loses_fault_tolerance`, `held_epoch_is_not_stated`, `one_shard_outage_blocks_other_tenants` and `shard_outage_completes_idle_origins`
  presume three voters, as does `promises/unwitnessed_rollback`. They fail unchanged, and copies pass with three and with five.
- `slow_node_stalls_cluster`, `cold_lookup_reads_every_part` and the frozen data disk remain.

## Tests

No full CI run has passed on this code. The last one, at ad3f66dd, ran while the host withheld half of the CPU, and failed these, and two tests of `entry_repair_test.go` under the race detector, probably by timeouts:

- `TestMergeReadsItsInputsConcurrently` crashed its package through a fake clock. A reviewer found the first rewrite weaker, and prescribed three barriers.
- `TestPinOnEveryEpoch` made too few merges to show anything. In a rerun, its long investigation got 503: the 30 s deadline also ends one that only waits for the bucket, if any other runs on its node.
  That deadline should apply only under overload. The test now reserves a node for that investigation, which a reviewer accepted.
- `TestColdTierOnSeaweedFS` found 27 objects instead of 26 for 5 minutes. That is not diagnosed.
- `TestLateHostsAreListedFirst` met a late sender that alternates between `lagging` and `unaccounted`, probably by the 2 s tolerance of `AdvancesInRealTime`. That is not fixed.

`internal/investigate` took over 25 CPU-minutes there. Unreviewed: three `investigation_*` expected failures that now have narrower data, the
`card_declines` label, and `TestANamedFilterIsASymptom`. Many new tests of detection were not seen to fail.
