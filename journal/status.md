# Status of the work on 0.6.0

0.6.0 changes only correctness, and is not finished. **No issue is resolved.** [Known issues](../docs/known-issues.md) has the open bugs, and [the index](bugs/README.md) has a file for each bug.
The main job's latency target [is still missed](faults-at-full-load.md).

| Issue | Done | Missing |
|---|---|---|
| R | Points 1 to 5, apart from two cases of resends | Point 6: losses beside old disks and fenced nodes are narrowed, not removed. `declare-lost` beside an old disk states no gap. |
| S | Most of points 1 to 5 | The leaks below. Rollups outlive their retention by two days. |
| T | Points 1, 3 and 4, and the model test | Point 2: running pods without records, long refusals and lost backfills. |
| U | Points 1 to 6, with the known issues | **Point 7 misses both targets**: about 9% [wrong answers](bugs/investigation-benchmark-wrong-answers.md), and [causes](bugs/investigation-drift-in-large-fleet.md) in 2 of 32 and 3 of 16 healthy fleets. The weights were not refitted. |
| V | Points 1, 2, 4 and 6 | Point 3: expiry and low samples. Point 5: Thanos, two cases of LogQL, and [distant spans and exemplars](bugs/reads-omit-silently.md). |
| W | Points 2 to 4 | Point 1: `investigations_collapse_around_zone_outage` fails two checks. Point 5: restarts that wait, corrupt entries, a swap of zones and full disks. |
| X | Points 1 and 2, and the contradictions of point 5 | The data fixture of 0.6.0, which waits for the final formats. The figures of `docs/performance.md` and `docs/scaling.md` are of 0.5.0. |

The one new cluster version is `Version060`. The rolls from the real 0.5.0 and 0.4.0 and back have tests, and all five fixtures open.

The fixes needed these additions: the aggregate `increase`, the field `sampling_weight`, `admin start-empty`, the annotation `evaluation_delay` and the bucket key `accept-duplicate-records`.
P97, P99, P146, P147, P151, P165 and P167 were amended. Open bugs break P63 and P169.

## Worst open bugs

1. Losses beside old disks, reverted VMs, and lost nodes that run on after a recovery.
2. `accepted_loss_returns_after_resend` doubles rows. The exact fix, a rewrite of the returned part, was not tried.
3. A leak after `complete`: `deleted_rule_keeps_unmatched_copy`.
4. False `no_anomaly`: a release that stops calling a rare service.
5. `running_pod_without_records_is_unnoticed`, whose fix made healthy services lag and was undone, and the rest of `rules_ignore_expiry`.
6. Fleet-wide investigations miss small incidents, and healthy fleets [cost more](#cost) than in 0.5.0. So do instant queries of redundant Prometheus servers: 9 to 16 s for 60,000 series, against 2 to 4 s, in one run each.
7. Investigations recover slowly after the return of a zone under load.

These have no attempt in code yet: `incomplete_samples_stay_low`,
`refusals_hold_only_five_minutes`, `lost_backfill_reads_estimated` and `zone_swap_stalls_majority`.

## Independent testing

Fourteen model testers have run. The latest seven found 39 bugs, of which 18 were regressions of the latest fixes: in coverage, masks, investigations, accepted losses and alerts.

**No tester has tried the fixes of those regressions**: d654b3b8, 7d249765 (investigations), 0c3a690a, 873d23e5 (coverage), 9ed35c36 (accepted losses), 29ad01a7, a40d10c2, ffafb4ba (masks), f54be96c (tokens) and
e8a5e342 (listings). Nor has one tried the web UI's fixes, overload with a failing zone, or lost nodes that run again. Start there.

The check against all 174 promises found 24 to hold and 4 broken by one bug, which is fixed. It checked 64 in part, and **82 not at all**, among them scale, clocks, upgrades, sign-in and the audit.

Leads that nobody has reproduced or listed:

- A window was `complete` beside a known late host without watermarks, and gained a new pod's records.
- The status said safe about 0.5 s after a voter was added, before a double fault.
- A merge that divides an origin's rows, and the loss of one output, may double the resend of logs with times in milliseconds.
- On starved CPUs, one spread snapshot lacked 13 s of batches without `X-Snapshot-Delay-Seconds`, and 54 streams needed over 2 minutes to resend cold rows after a recovery.

## Reproductions

| Scripts | Build | Result |
|---|---|---|
| R, S, V, W and both histories, without the two of overload | e2c8589f | 67 of 70. `alert_listing_exceeds_memory` passes since e8a5e342. `public_reports_0_5_0` (UserInfo) and `restore_drops_repeated_log_line` (IDs) fail one case each, which the review of the reports does not require. |
| T, U and `score_fleet` | 9ef93e0a | 28 of 28, and 96 of 96 |
| `investigations_collapse_around_zone_outage` | 187e57e3 | Fails two checks after the zone's return. |
| `restart_of_all_nodes_under_load` | 187e57e3 | Passes at scale 0.02. At 0.04, on a starved machine, its control failed too. |
| 90 of the 186 older ones, in random order | 9ef93e0a | 89 pass. `autoscaling_keeps_fleet_inconclusive` was stopped after 600 s of its 11 minutes; it passed before 0c3a690a. **The others last ran before 7c37d829.** |

## Cost

**On a healthy fleet, investigations take 2.3 to 2.8 times the CPU of 0.5.0.** After the removal of needless work it was about 2.5 times, in one noisy run. The rest is the read of every service's cells.
The table is from before that.

The method is `bench investigations --seed 6113 --window 5m --baseline-ages 504h` with 480 services on five nodes of 3 GiB and 16 cores. Three runs alternate with a33b9ddc, and a round has 200 requests.
Each cell has the median of 0.5.0 and then that of the candidate.

| Fleet and candidate | Case | p99, ms | CPU-s | Wrong answers of 600 |
|---|---|---|---|---|
| Healthy, fda93a3f | `first` | 324, 552 | 3.3, 7.5 | 0, 2 |
| | `own` | 174, 380 | 2.1, 5.8 | 0, 0 |
| Twelve incidents, 022d6daa | `first` | 2,880, 3,040 | 42.8, 45.6 | 18, 14 |
| | `own` | 2,032, 2,400 | 30.1, 35.5 | 34, 10 |

With incidents, the medians lie inside the range of 0.5.0's runs, and one run has 40 of its 52 wrong answers, so no gain is shown. A fleet of 4,000 services was not timed.

**Ingest shows no cost.** `bench ingest --seed 7 --repeats 1 --duration 3m` ran three times for each of a33b9ddc and 9ef93e0a, alternately, without redaction rules.

| CPU-s per million records | 0.5.0 | 9ef93e0a |
|---|---|---|
| Metrics | 5.9, 6.7, 7.8 | 5.5, 6.1, 4.6 |
| Spans | 48, 52, 54 | 48, 53, 67 |
| Logs | 27, 19, 20 | 19, 20, 19 |

## Tests

- Independent model reviewers checked [the changed tests](loosened-tests.md#tests-that-the-fixes-of-060-changed), and the lost assertions are restored.
- The delays during faults, full disks and most [values that masks cannot reach](bugs/values-that-masks-cannot-reach.md) have no expected-failure test.
- `internal/tier/mover` is not under the race detector: its tests have timeouts of under 2 s, which many then miss. One run showed no race. One of them also failed once at a load average of 1,000.
- The race detector's runtime crashed once in a `synctest` simulation of the limit on investigations, as in golang/go#78156. Those tests now run without it. Other packages still combine the two.
- `test/erasure`, `test/fault` and `test/upgrade` patch product source by text, so a rename can break them.
- `TestRecoveredShardResumesItsStreams` has only three voters.
- Not every fix has a test that was seen to fail, or a rerun on real processes. 116 of the release's 266 bug files name no cost.
- Some fixes are a rule or threshold for one kind of example, and nobody has checked them on unseen data: a host's 80% of the bad calls, the 6 minutes of a limit, the words of a rate's name, and the dialing
  prefixes and records of C# in `internal/redact`. Few special cases were deleted: since 0.5.0, `investigate` has grown from 34,024 to 38,241 lines, and `redact` from 2,221 to 5,071.
