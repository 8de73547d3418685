# Status of the work on 0.6.0

0.6.0 changes only correctness. **None of the issues R to X is resolved**, because each has a point that does not hold. [Known issues](../docs/known-issues.md) has the open bugs, and [the index](bugs/README.md) has a file for each bug.
The main job's latency target is still missed. [Where the time goes](where-the-time-goes.md) has the measurements at a fifth of the full size; the full size needs a cluster of machines.

| Issue | Done | Missing |
|---|---|---|
| R | Points 1 to 3 and 5, and most of 4 | Point 4: equal lines of two batches beside a lost object. Point 6: losses beside old disks and fenced nodes are narrowed, not removed. |
| S | Most of points 1 to 5 | The leaks below. Rollups outlive their retention by two days. |
| T | Points 1, 3 and 4, and the model test | Point 2: running pods without records, new pods without watermarks, long refusals and lost backfills. The attempts failed. |
| U | Points 1 to 6, with the known issues | **Point 7 misses both targets**: 9 to 21% [wrong answers](bugs/investigation-benchmark-wrong-answers.md) in the benchmark, and [causes](bugs/investigation-drift-in-large-fleet.md) in 5 of 48 large healthy fleets. A [refit](competing-hypotheses.md) gained nothing, and was not kept. |
| V | Points 2 and 6, and most of 4 | Point 1: inhibitions and shared notifications in a catch-up. Point 3: some forms of alerts at expiry, and low samples. Points 4 and 5: `irate`, lone samples, Thanos, and [distant spans and exemplars](bugs/reads-omit-silently.md). |
| W | Points 2 to 4, and most of 1 | Point 1: the slow recovery after a zone's return. Point 5: damaged log headers and full disks. Tests show that the two waits of five voters prevent a loss. |
| X | Points 1, 2 and 4, and the contradictions of point 5 | The latest testers still found bugs. `docs/scaling.md` is of 0.5.0. |

The one new cluster version is `Version060`. The rolls from the real 0.5.0 and 0.4.0 and back have tests, and the fixtures of all six releases open. If a format changes before the release, write that of 0.6.0 again.

The fixes needed these additions: the aggregate `increase`, the field `sampling_weight`, `admin start-empty`, the annotation `evaluation_delay` and the bucket key `accept-duplicate-records`.
P97, P99, P146, P147, P151, P165 and P167 were amended. These are narrower than in 0.5.0, and the changelog has their upgrade steps:

- P165: a node that stops without the catalog loses the text of the audit records of requests that it could not serve.
- P169: an address inside a longer one is kept, and the erasure is `incomplete`.
- P21 and P71: a new cluster [waits for its bucket](restore-gate.md), and a backup [for uploads](bugs/restore-ignores-missing-objects.md). A whole restore and a true success need both.

## Worst open bugs

1. Losses beside old disks, reverted VMs, and lost nodes that run on after a recovery.
2. Equal lines of two batches, or of two masked hosts, can be lost or doubled beside a lost object.
3. **Pages after a catch-up**, which one late host triggers. They are lost to inhibitions between groups or within one rule, and to a shared notification. Inhibited alerts can page.
   Within one group, 0 of 40 random pairs lose a page, against 2 in 0.5.0.
4. Leaks after `complete`: deleted rules, unusual spellings, and erasures that follow a canceled, incomplete or unfinalized one with other rules. Two different erasures at once can divide a series.
5. False `no_anomaly`: a latency step of under twice that lasts, a release that stops calling a rare service, one stuck queue among many, and Pino's lines with a nested level.
6. A `complete` window can gain the records of a new pod whose host sends no watermarks.
7. Investigations [cost more](#cost) than in 0.5.0. Instant queries of redundant Prometheus servers take 9 to 16 s for 60,000 series, against 0.6 to 4 s.

**These regressions of fixes are kept**, because the bug that each fix removed was more frequent or worse:

- The replay of alerts: inhibitions within one rule, `paused_owner_repeats_replay`, more pages of inhibited alerts, and a wait of 12 to 45 s after a stall.
- Resends: `erased_masked_resend_is_used_twice`, and a gateway's resend under a new rule for the host.
- Erasures that are needlessly `incomplete` after a cancel or a cleanup, and masks of unmatched text in reports.
- A drained host beside sampled spans is blamed in 21 of 72 cases instead of 9. A log header without a time can lose its level. An agent's upgrade delays the alerts of its services by 40 s.

**These have no attempt in code:** `canceled_match_hides_attribute`, `repeat_with_other_rules_is_complete`, `repeat_after_finalization_is_complete`, `lost_manifest_files_block_erasures`, `paused_owner_repeats_replay`,
`investigation_cpu_of_new_pods`, `investigation_connections_of_several_databases`, damaged log headers, the audit records of a lost disk, and the finds of the last two testers.

## Independent testing

Thirty-five model testers have run. The latest eight found about 40 bugs, of which about 15 were regressions of fixes. **Further rules for masks, replays, investigations and resends are about as likely to add a bug as to remove one.**

The check against all 174 promises, on the final product code (738aeff5), found 71 to hold, checked 95 in part and 6 not at all, and saw no loss or duplicate. P131 (a lasting latency step) and P146 (a moved rule) are broken.
Its timing rules failed in two of three histories with zones, on saturated cores. Manifest files were reached only with data that a build with shorter delays had written.

No tester has isolated a119e186 (numbered datastores) or c1b3e1b0 (divided batches).

Leads that nobody has reproduced or listed:

- During a rollback to 0.5.0, two alerts of 10 s reached Alertmanager only as resolved, once.
- Requests that 4.7% of Istio's clients cancel are a cause, as rejections. 0.5.0 does not know that metric.
- After `rollups/` was deleted, reads took 45 to over 70 s on saturated cores. After a double loss, a snapshot of 70 s got 503.
- With `add-shards` beside a throttled node on a slow disk, moved senders got 503 for 2.5 minutes.
- Three paused nodes had ended without a log line, possibly through the harnesses.
- Masked service names, or those over 256 bytes, may defeat the search for divided batches. A stale list of voters may accept a revoked token. Both are from reading.

## Reproductions

| Scripts | Build | Result |
|---|---|---|
| R, S, V and W, without the two of overload | 738aeff5 | 65 of 68 pass. `public_reports_0_5_0` (UserInfo) and `restore_drops_repeated_log_line` (IDs) fail one case each, which the review of the reports does not require. `complete_erasure_leaves_value_in_report` found no free ports, and its rerun was stopped. |
| T and U | 738aeff5 | 28 of 28 |
| 108 of the 189 older ones | 738aeff5 | 107 pass, one of them in a rerun after its cluster had failed to start. `history_check` could not create its directory. |
| `score_fleet` | a119e186 | 96 of 96 |
| `investigations_collapse_around_zone_outage` | 1b66d206 | Passes twice. A tester's variant missed the check of the recovery once in two runs. |
| `restart_of_all_nodes_under_load` | 187e57e3 | Passes at scale 0.02. At 0.04, on a starved machine, its control failed too. |
| All 189 older ones | 1b66d206 | 187 pass. `shutdown_with_stalled_disk` fails its excepted case. The control of `zone_outage_evicts_recent_data` failed at a load average of 150. |

## Cost

**Among 4,000 services with incidents, investigations take about 1.5 times the CPU time of 0.5.0**, and their p99 is about 1.5 times as long. [Performance](../docs/performance.md#investigations) has the runs.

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

With incidents, the medians lie inside the range of 0.5.0's runs, and one run has 40 of its 52 wrong answers, so no gain is shown.

**In small fleets, the engine takes 1.2 times as long.** `bench/accuracy` with the held-out and `null` suites and `-seed 91001 -seeds 3` ran three times for each of a33b9ddc and e5539257, alternately.
A case took 137 to 156 ms, and 161 to 174 ms. Both have 88 of 96 first causes right, and 7 and 4 of 165 healthy cases have a cause.

**Ingest shows no cost.** `bench ingest --seed 7 --repeats 1 --duration 3m` ran three times for each of a33b9ddc and 9ef93e0a, alternately, without redaction rules.

| CPU-s per million records | 0.5.0 | 9ef93e0a |
|---|---|---|
| Metrics | 5.9, 6.7, 7.8 | 5.5, 6.1, 4.6 |
| Spans | 48, 52, 54 | 48, 53, 67 |
| Logs | 27, 19, 20 | 19, 20, 19 |

## Tests

- Independent model reviewers checked [the changed tests](loosened-tests.md#tests-that-the-fixes-of-060-changed). The timeouts of the mover's tests are longer. Replaced inputs are restored, as assertions or as expected failures.
- Two runs of CI beside other work failed 20 to 40 tests with processes, each during a stall of the machine of about 3 minutes, at a load average above 1,000. The senders of one failed fault test then wrote into the next cluster on its ports, which reported those rows.
- The delays during faults, a frozen data directory and an unreadable warm part have no expected-failure test.
- `internal/tier/mover` is not under the race detector, which takes 6 minutes there. Its bucket fails 5% of the requests and is retried for 2 s, so a pause of that length can still fail a test.
- The race detector's runtime crashed once in a `synctest` simulation of the limit on investigations, as in golang/go#78156. Those tests run without it. Other packages still combine the two.
- `test/erasure`, `test/fault` and `test/upgrade` patch product source by text, so a rename can break them.
- Not every fix has a test that was seen to fail, or a rerun on real processes. e0a0a47b has no Go test, and only a run on processes confirms 738aeff5. The costs in 107 bug files were inferred from their diffs, not measured.
- Some fixes are a rule or threshold for one kind of example: a host's 80% of the bad calls, the 6 minutes and 1% of a limit, the words of a rate's name, the young pools of a JVM, the metrics of five products, and the dialing prefixes, escapes and
  records of C# in `internal/redact`. Few special cases were deleted: since 0.5.0, `investigate` has grown from 34,024 to about 39,000 lines, and `redact` from 2,221 to about 5,900.
