# Status of the work on 0.6.0

0.6.0 changes only correctness, and is not finished. **No issue is resolved.** [Known issues](../docs/known-issues.md) has the open bugs, and [the index](bugs/README.md) has a file for each bug.
The main job's latency target [is still missed](faults-at-full-load.md).

| Issue | Done | Missing |
|---|---|---|
| R | Points 1 to 3 and 5, and most of 4 | Point 4: equal lines of two batches beside a lost object. Point 6: losses beside old disks and fenced nodes are narrowed, not removed. |
| S | Most of points 1 to 5 | The leaks below. Rollups outlive their retention by two days. |
| T | Points 1, 3 and 4, and the model test | Point 2: running pods without records, long refusals and lost backfills. The attempts at all three failed. |
| U | Points 1 to 6, with the known issues | **Point 7 misses both targets**: about 9% [wrong answers](bugs/investigation-benchmark-wrong-answers.md), and [causes](bugs/investigation-drift-in-large-fleet.md) in 2 of 32 and 3 of 16 healthy fleets. The weights were not refitted. |
| V | Points 2, 4 and 6 | Point 1: inhibitions in a catch-up. Point 3: some forms of alerts at expiry, and low samples. Point 5: Thanos, and the rest of two LogQL bugs and of [distant spans and exemplars](bugs/reads-omit-silently.md). |
| W | Points 2 to 4, and most of 1 | Point 1: the slow recovery after a zone's return. Point 5: restarts that wait, swaps of zones, damaged log headers and full disks. |
| X | Points 1 and 2, and the contradictions of point 5 | The data fixture of 0.6.0, which waits for the final formats. The figures of `docs/performance.md` and `docs/scaling.md` are of 0.5.0. |

The one new cluster version is `Version060`. The rolls from the real 0.5.0 and 0.4.0 and back have tests, and all five fixtures open. The README's demo works in a fresh clone.

The fixes needed these additions: the aggregate `increase`, the field `sampling_weight`, `admin start-empty`, the annotation `evaluation_delay` and the bucket key `accept-duplicate-records`.
P97, P99, P146, P147, P151, P165 and P167 were amended. A reviewer calls these narrower than in 0.5.0:

- P18 and P163: without the catalog, a sender with a sign-in token gets 503.
- P165: a node that stops without the catalog loses the text of its audit records.
- P169: an address inside a longer one is kept, and the erasure is `incomplete`.
- P21 and P71: a new cluster [waits for its bucket](restore-gate.md), and a backup [for uploads](bugs/restore-ignores-missing-objects.md). A whole restore and a true success need both.

## Worst open bugs

1. Losses beside old disks, reverted VMs, and lost nodes that run on after a recovery.
2. **Inhibitions while a host is late**, which plain use triggers: [pages are lost](bugs/catch-up-loses-page-after-inhibition.md), more often than in 0.5.0, and [inhibited alerts page](bugs/catch-up-pages-inhibited-alert.md), a regression.
   The second file has an untried design for both.
3. Equal lines of two batches can be lost beside a lost object: `resend_matches_equal_batch` and `restore_forgets_order_of_resends`.
4. Leaks after `complete`: `deleted_rule_keeps_unmatched_copy`, `unusual_spelling_keeps_value`, `repeat_ends_before_cancel`, and the audit of a paused node that was removed.
5. False `no_anomaly`: a release that stops calling a rare service, one stuck queue among many, sparse failures that pause, and unknown conventions of proxies and loggers.
6. Other regressions of 0.6.0: erasures that are needlessly `incomplete` (after a cancel, before `finalize-upgrade`, or beside an overlapping match), masks of unmatched text in reports, and a dead node that is taken for drained
   beside sampled spans. A rule on `up` of a service without metrics runs 2 minutes behind.
7. Healthy fleets [cost more](#cost) than in 0.5.0. So do instant queries of redundant Prometheus servers: 9 to 16 s for 60,000 series, against 2 to 4 s, in one run each.

These have no attempt in code: the lost page above, `deferred_resolution_repeats_pages`, `canceled_erasure_makes_others_incomplete`, `many_matches_are_incomplete_before_finalization`,
`pending_recorded_series_is_absent`, `masked_host_matches_any_gateway_host`,
that audit, `repeat_ends_before_cancel`, the `investigation_` bugs `unknown_*`, `level_word_in_message` and `change_of_host_without_spans`.

## Independent testing

Twenty-seven model testers have run. Of the latest thirteen, four tried the earlier fixes and found 35 bugs. The nine that tried the fixes of those found about 55 more, and about 40 of them were regressions of the fixes.
Most are fixed or undone. **Further rules for masks, investigations and resends are more likely to add a bug than an undo is.**

**No tester has tried** 4cad3ddc and 6001e77f (limits, queues and releases), d03d2dc1 (resends), 9b9cf285's backup during a fence, c220f39e (divided batches), the new condition of bf58592f, 53f5e6dc (canceled erasures) and the undo ecea6824.

The check against all 174 promises, at 1b66d206, found 29 to hold and 18 broken by nine new and four known bugs. The nine are fixed. It checked 68 in part, and **59 not at all**, among them scale and clocks.
No black-box test has reached manifest files.

Leads that nobody has reproduced or listed:

- A degraded node may mask audit text without a new rule.
- Three paused nodes had ended without a log line, possibly through the harnesses.
- A rollback to 0.5.0 during a deferred resolution lost 2 of 24 pages, once.
- After `rollups/` was deleted, reads took 55 to over 70 s on saturated cores. After a double loss, a snapshot of 70 s got 503.
- A recreated rule file stalls during a bucket outage.

## Reproductions

| Scripts | Build | Result |
|---|---|---|
| R, S, V and W, without the two of overload | a9e8eeae | 66 of 68. `public_reports_0_5_0` (UserInfo) and `restore_drops_repeated_log_line` (IDs) fail one case each, which the review of the reports does not require. |
| T and U | 6001e77f | 28 of 28 |
| `score_fleet` | ecea6824 | 96 of 96 |
| `investigations_collapse_around_zone_outage` | 1b66d206 | Passes twice. A tester's variant missed the check of the recovery once in two runs. |
| `restart_of_all_nodes_under_load` | 187e57e3 | Passes at scale 0.02. At 0.04, on a starved machine, its control failed too. |
| The 189 others | 1b66d206 | 187 pass, two of them in a rerun at a9e8eeae with the right path. `shutdown_with_stalled_disk` fails its excepted case. The control of `zone_outage_evicts_recent_data` failed at a load average of 150. |
| 104 of those, in random order | ecea6824 | All pass. The others were not run. |

On 261 fresh cases of the held-out and `null` suites (`-seed 88001 -seeds 3`), ecea6824 neither gains nor loses against 1b66d206: 82 of 96 first causes are right, and 2 of 165 healthy cases have a cause.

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

**In small fleets, the engine takes 1.2 times as long.** `bench/accuracy` with the held-out and `null` suites and `-seed 91001 -seeds 3` ran three times for each of a33b9ddc and e5539257, alternately.
A case took 137 to 156 ms, and 161 to 174 ms. Both have 88 of 96 first causes right, and 7 and 4 of 165 healthy cases have a cause.

**Ingest shows no cost.** `bench ingest --seed 7 --repeats 1 --duration 3m` ran three times for each of a33b9ddc and 9ef93e0a, alternately, without redaction rules.

| CPU-s per million records | 0.5.0 | 9ef93e0a |
|---|---|---|
| Metrics | 5.9, 6.7, 7.8 | 5.5, 6.1, 4.6 |
| Spans | 48, 52, 54 | 48, 53, 67 |
| Logs | 27, 19, 20 | 19, 20, 19 |

## Tests

- Independent model reviewers checked [the changed tests](loosened-tests.md#tests-that-the-fixes-of-060-changed). Replaced inputs are restored, as assertions or as expected failures.
- `TestOneZoneCanFailAsAnotherReturns` failed once under load. Its [probable cause](bugs/suspension-with-unreachable-witnesses.md) is fixed, and the test is unchanged.
- The delays during faults and most [values that masks cannot reach](bugs/values-that-masks-cannot-reach.md) have no expected-failure test.
- `internal/tier/mover` is not under the race detector, which takes 6 minutes there. Its bucket fails 5% of the requests and is retried for 2 s, so a pause of that length can still fail a test.
- The race detector's runtime crashed once in a `synctest` simulation of the limit on investigations, as in golang/go#78156. Those tests run without it. Other packages still combine the two.
- `test/erasure`, `test/fault` and `test/upgrade` patch product source by text, so a rename can break them.
- Not every fix has a test that was seen to fail, or a rerun on real processes. The costs in 107 bug files were inferred from their diffs, not measured.
- Some fixes are a rule or threshold for one kind of example: a host's 80% of the bad calls, the 6 minutes and 1% of a limit, the words of a rate's name, the young pools of a JVM, and the dialing prefixes, escapes and
  records of C# in `internal/redact`. Few special cases were deleted: since 0.5.0, `investigate` has grown from 34,024 to about 39,000 lines, and `redact` from 2,221 to about 5,800.
