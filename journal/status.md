# Status of the work on 0.6.0

0.6.0 changes only correctness, and is not finished. **No issue is resolved.** [Known issues](../docs/known-issues.md) has the open bugs, and [the index](bugs/README.md) has a file for each bug.
The main job's latency target [is still missed](faults-at-full-load.md).

| Issue | Done | Missing |
|---|---|---|
| R | Points 1 to 5 | Point 6: several losses beside old disks and fenced nodes are narrowed, not removed. |
| S | Most of points 1 to 5 | The leaks below. |
| T | Points 1 and 4 | Points 2 and 3. The model test covers only the ends of streams. |
| U | Most of points 1 to 6 | Point 7. The weights were not refitted. The wrong answers below. |
| V | Most of points 1 to 5 | The wrong reads in the README. Alerts ignore a signal's expiry. |
| W | Part | `investigations_collapse_around_zone_outage` still fails. `restart_of_all_nodes_under_load` was not run, and has no test. |
| X | The failing test: usage counted the next epoch | The original `TestReportsArePagedAndSearched`, five-voter forms of five fault tests, more packages under the race detector, the promises' workload in CI, and the contradictions in the manual. |

Also missing: the rest of the reported UI bugs and of the bugs known at 0.5.0, and a data fixture of 0.6.0, which waits for the final formats. The one new cluster version is `Version060`. The rolls from the real
0.5.0 and 0.4.0 and back have tests, and all five fixtures open.

The fixes needed three additions: the aggregate `increase`, the field `sampling_weight` and `admin start-empty`. P97, P99, P146, P147, P151, P165 and P167 were amended.

## Worst open bugs

1. Losses beside old disks, reverted VMs, and lost nodes that run on after a recovery.
2. An erasure ends `complete` while a label that `label_replace` has copied keeps the value (`renamed_label_keeps_erased_value`).
3. A resend cannot identify a repeated line beside a lost part, and reports it as rejected.
4. Wrong coverage: `complete_window_ignores_lagging_source` and `overlapping_session_hides_stall`.
5. False `no_anomaly`: a partial loss that only metrics show, a fault of one host in its first 2 minutes, and a stop that has recurred.
6. Regressions of this release: `replica_margins_exceed_query_memory`, `investigation_displacing_route`, and a wrong location
   for `families/sudden_loss/7001`. Investigations of a healthy fleet [cost more](#cost), and gave one false cause in 1,200 there.
7. Investigations collapse while ingest saturates the nodes that a zone outage leaves.

## Independent testing

Seven model testers ran: three on 0.5.0, who found about 20 new bugs, and four on the fixes, who found about 32. About 15 of those were regressions. Most are fixed, and the others are known issues.

**No independent tester has tried** the fixes for those four testers' finds (resends, masking, redundancy, alerts, verdicts, coverage and PromQL), or the work on overload, change events and the figures of reports.
Start there.

## Reproductions

At 7c37d829, 87 of the 94 listed scripts that were run passed. On a slightly earlier build, 184 of the 186 older ones did. The machine was busy.

| Script | Result |
|---|---|
| `complete_window_ignores_lagging_source`, `investigation_wrong_resource_limit`, `report_dates_onset_by_cell` | Open bugs. |
| `history_check`, `history_zone_check` | Both had [changed pinned reads](bugs/repeated-increase-changes-under-a-pin.md). With the fix, `history_check` passes. `history_zone_check` still fails, with three 503s for retries of cold rows. |
| `public_reports_0_5_0`, `restore_drops_repeated_log_line` | One case each fails (UserInfo, and batches with IDs). The review of the reports does not require either. |
| `merge_of_large_records_exceeds_memory` | No verdict: it was stopped after 700 s. Undiagnosed. |
| `reboot_during_drain_loses_fault_tolerance` | No verdict: its network setup failed after the first case. |

`score_fleet` gives 96 of 96. Of the 2,214 model-labelled accuracy cases, 1,286 are right (1,285 in 0.5.0) and 51 are `inconclusive` (42).

## Cost

**On a healthy fleet, investigations take 2.3 to 2.8 times the CPU of 0.5.0.** No profile was taken. Measurements in one process had shown only 6 to 10%.

The method is `bench investigations --seed 6113 --window 5m --baseline-ages 504h` with 480 services on five nodes of 3 GiB and 16 cores. Three runs alternate with a33b9ddc, and a round has 200 requests.
Each cell has the median of 0.5.0 and then that of the candidate.

| Fleet and candidate | Case | p99, ms | CPU-s | Wrong answers of 600 |
|---|---|---|---|---|
| Healthy, fda93a3f | `first` | 324, 552 | 3.3, 7.5 | 0, 2 |
| | `own` | 174, 380 | 2.1, 5.8 | 0, 0 |
| Twelve incidents, 022d6daa | `first` | 2,880, 3,040 | 42.8, 45.6 | 18, 14 |
| | `own` | 2,032, 2,400 | 30.1, 35.5 | 34, 10 |

With incidents, the medians lie inside the range of 0.5.0's runs, and one run has 40 of its 52 wrong answers, so no gain is shown. The two wrong answers on the healthy fleet are an `inconclusive` and
a false cause ("invoice-7 is slow"); neither was reproduced. `bench ingest` and a fleet of 4,000 services were not measured, and `docs/performance.md` has no figures of 0.6.0.

## Tests

- An independent model reviewer checked [the changed tests](loosened-tests.md#tests-that-the-fixes-of-060-changed), and restored the assertions that were lost.
- Several small known issues, and the delays during faults, have no expected-failure test.
- `test/erasure`, `test/fault` and `test/upgrade` patch product source by text, so a rename can break them.
- The engine's tests use one time of day.
