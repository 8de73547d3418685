# Tests that had been loosened, or could not see their bug

A model read the history up to release 0.3.0, and listed 14 such tests and checkers. Another, which had written none of
the fixes, compared each with the code of 0.4.0.

| | In 0.3.0 | Outcome |
|---|---|---|
| F1 | The test of spread senders took a read's timeout for a 503, and then stopped reading. | [Fixed](bugs/read-hangs-with-both-copies-cut-off.md). A timeout fails. After a 503 it pins 20 snapshots, which it checks later, and reads again. |
| F2 | The checker of completeness excused backfills, instances without a record, and retries after an outage. | [Fixed](bugs/lenient-promise-checkers.md). |
| F3 | Any 429 restarted the minute for which a write may fail. | [Fixed](bugs/lenient-promise-checkers.md). A write that gets only 429 still passes, as the guarantee says. |
| F4 | The benchmark excused a missed dependency with quiet callers. | Fixed: the exemption is gone. The published 0.3% of wrong answers was counted with it. |
| F5 | The load generator ignored a release that timed out. | Fixed: that ends the run. |
| F6 | `TestReservationsCoverTheLiveHeap` runs without Go's memory limit. | [Stricter](bugs/live-heap-test-failed-under-load.md): its allowance fell from 64 to 24 MiB for three nodes. Go's limit stays off, because it delays the samples. |
| F7 | `TestPinOnEveryEpoch` retried objects for 24 hours. | [Fixed](bugs/cold-reads-hang-in-an-outage.md). The tolerance of `TestPinnedReadsOutlastMergedParts` is the two copies of the live and pinned parts, so it stays. |
| F8 | `kill_all_and_lose_one` calls `declare-lost`. | The call stays: [no timeout can safely end that wait](restart-without-timeouts.md). New tests require recovery without it in both promised cases: `TestLostMachineAndALaterCrashNeedNoOperator` and `TestEmptyDiskEndsTheWaitAfterAllNodesRestart`. |
| F9 | A fixture's snapshot could get its bytes or 410, and then only rows and streams were compared. | Fixed. Releases with other rules must get 410, and later ones their bytes. Under a new pin, all fields but a stream's `state` must equal the fixture's, and all bytes must outlast a compaction and `finalize-upgrade`. |
| F10 | The holdout scorer accepted any lagging source of a closed fleet. | Fixed: it needs the name of a late host. |
| F11 | Fault runs began in the agent's first 2 minutes. | [Fixed](bugs/late-process-behind-agent.md) in `inject_faults.py`. The fault suite has no time for that wait, so CI relies on `TestDefaultWatermarkPassesNoLateRecord`. |
| F12 | No counts were verified at saturation above three nodes. | Measured below, on one machine. The 8 elections of one earlier cluster remain unexplained. |
| F13 | CI skipped the lease, DuckDB and the long shard model. Any 503 excused a stale read. | CI runs a lease of 3 minutes, DuckDB, the browser and 3,000 cases of the model. A sequence gap no longer excuses staleness, and a run with 12 faults and 57,942 batches had no violation. Open: `TestFailoverTime` and a lease of 2 hours run only by hand, and any other 503 still counts as a fault. |
| F14 | Six repairs of flaky tests | A replay again fails on any status but 429 and 503. `TestListOrigins` has the order that `TestNamedGatewaySpansShards` ignores. The others are waits, a test's clock and ports. |

## Counts at saturation

`epochstore dev --nodes N` ran on four cores of a busy machine, with `node.memory_bytes: 512MiB`. One run each of
`epochstore loadgen --start -8m --end now --verify` sent 23.2 million records in 145,800 batches as fast as it could.

| Nodes | Retries | Counts |
|---|---|---|
| 6 | 21,667 | Exact |
| 12 | 10,575 | Exact |
| 24 | 1,309 | Exact |

## Tests that the fixes changed

The same model read every change of an existing test since 0.3.0. Most follow from an intended change, or are stricter.
Five had lost an assertion, which is back:

| Lost | Now in |
|---|---|
| The leader accepts a correct prediction of a route. | `TestLeaderRefusesThePredictedRouteOfAGatewayOnly` |
| A small body that expands is refused when memory is short. | `TestSmallBodyReservesWhatItExpandsTo` |
| Emptying the keys file ends a running request within 2 s. | `TestEmptyKeysFileCancelsTheHandler` |
| The web UI filters by an integer above 2^53. | `TestPagesOmitNoRecords` |
| A rate-limited write is no violation. | `TestCheckHistory` |

## Tests that had never failed

Fourteen parts of fixes were undone one at a time, with `go test -overlay`: the panic of an investigation and its pin,
the storage and search of results, Markdown, an alert's job, and the charts of evidence. The tests noticed twelve. The timeout for storing a result
and the onset outside a chart's axis got tests that notice them, as did [the demo](bugs/demo-exits-in-an-outage.md).

## Tests that spread leases and added shards changed

A model that had written none of them read the changes of existing tests from c81d467a to 1d8ca9f8, in `test/` and the packages `ingest`, `shard` and `placement`.
No fault test's limits, timing or seeds had changed. But since 1b16b71c a named source is spread only above a rate, so unchanged tests missed their path.

| Lost | Outcome |
|---|---|
| The sender `named-gateway`, of the stock senders and of the restore tests, was never spread. | Restored, with the same workload. The suite's build overlay gives that source's large batches the load that gets a lease. A real one takes 500,000 records in 5 s, which would change the workload and depend on speed. Three tests now assert its streams in several shards. |
| `TestRetryIsLookedUpWhereRelease030StoredIt` no longer asserted that a spread batch is looked up in its home shard. | Restored, for `HomeRoute`. |
| `TestBodyOfSeveralFramesHasTheShardOfItsPayload` had only one route. | It runs without and with a lease. |
| The successor of `TestOverloadedNodeShedsLeadershipsAndTakesThemBack` did not bound the elections of a phase. | Restored in `TestOnlyALastingSlowdownMovesLeaders`. |

With that, one run each passed: both random fault tests with four seeds, the shard outage, the spread prefix, added shards under faults, and four of the five restore tests.
`TestRestoreWithDefaultSettingsLosesAtMostFiveMinutes` and the other fault tests were not run.

| Accepted | Reason |
|---|---|
| `TestSnapshotsHoldAPrefixOfASpreadSender` | Its sender is anonymous, and still spread. |
| The short slowdown of `TestOnlyALastingSlowdownMovesLeaders` has a speed of 0.6, not 0.3. | A saturated node now loses leaderships within seconds, by design. `TestOnlyASaturatedBottleneckLosesSpeedWithinSeconds` has the short peak, spare capacity and equal overload. |
| `TestLeaderRefusesThePredictedRouteOfAGatewayOnly` sends two zstd frames. | Only a small first frame is still predicted. Both assertions remain. |
| `TestColdTierOnSeaweedFS` subtracts the objects that the backup does not list. | A restore leaves those in the bucket. The count is still exact. |
| `TestTenantsAreIsolated` exempts some routes from some checks. | All of those are new. |
| `TestPinOnEveryEpoch` reserves no coordinator. | That is stricter. |

Open: `TestRestoreUnderLoadOnSeaweedFS` and `test/promises` use the same senders with the ordinary program, so their named gateway stays in one shard.
The program from the fault suite's `-save-executable` spreads it. No fault test lets a lease expire under load.

## The overlay of `getLoad`, and the longer restore test

Another model reviewed a67a5ae8, which added the overlay, and 20 s of load at the end of `TestRestoreOfFlushesThatAwaitTheirMerge`. **Neither loses strictness.**
It ran that test and `TestSnapshotsHoldAPrefixOfASpreadSender` once on each of these mutations of 69f4768e.

| Mutation | Restore test | Prefix test | Other tests that fail |
|---|---|---|---|
| The overlay has no effect. | Fails | Fails | Not run |
| The home shard does not look for a retry where it was spread. | Fails | **Passes** | `TestOnlyALargeSourceIsSpreadAndItsRetriesAreDuplicates` |
| A spread batch ignores its duplicate in the home shard. | Fails | Fails | `TestNamedGatewayIsSpreadOnlyAboveTheRateOfOneShard` |
| `getLoad` returns 0, which the overlay hides. | Not run | Not run | `TestNamedGatewaySpansShards`, and the first of those |

The 20 s follow the last restore and all its assertions, so they give no check more time. They only let the third cluster spread batches, since a restore
lists no streams without watermarks. That does not show that the two lost clusters had spread any. A copy that asserts it before each loss passed too.

The overlay costs one case: no named gateway of the fault suite now keeps its large batches in one shard beyond its first. `test/promises` on the ordinary program has that.

## `test/upgrade` since 0.4.0

A model that wrote none of them reviewed the changes from 445fe1f5 to 733658bc, and the helpers that they call.

| Change | Finding |
|---|---|
| The source edit of the next release matches a shorter text. | No loss. An edit that does not match still fails the test. |
| The previous release is 0.4.0 instead of 0.3.0. | No loss, by the compatibility policy. The fixtures still cover 0.3.0. |
| An upgraded node may serve a snapshot of 0.4.0. | Stricter: it must return the same bytes, and each of 11 reads is checked, where the first 410 ended the check. |
| `checkFixture` expects 410 for `changedReadPattern`. | **Weaker.** That applied to every fixture, so one of 0.5.0 would have had to be refused. It now applies only to that of 0.4.0. |
| The fixture of 0.4.0 was read under a new snapshot only for coverage. | **Weaker** than those of older releases: its rows were never read under the current rules, or after the finalization. Every fixture now is read under both snapshots. |
| `devclustertest.Start` fails on a logged panic. | Stricter. |

Added since: after each restart into this release, the roll expects the refusal of eight gated requests, exact counts of Loki pushes, and no effect of a signal's retention.
One test changed with the product: `TestArchivingChangesNoPlanAndPinsOutrankRetention` expects three manifest files instead of two, one for each signal.

## Tests that the fixes of 0.6.0 changed

An independent model reviewer, which wrote none of them, read the removed and changed lines of every test of a33b9ddc, up to 85edb8a9, and some edits of newer tests.
No fault test's limits, timing or seeds changed. It ran only the tests that it edited, and undid no fix to see one fail.

| Test | Change | Verdict | Action |
|---|---|---|---|
| `test/fault/recovery_test.go`, shard outage | Each also runs with five voters. `UnderReplicated` is 1 on four nodes. | As strict. The catalog now keeps five voters; the count, its problem and `Safe` are asserted. | None |
| `workload/writer.go` | A batch's start precedes both copies. | The old start [was wrong](bugs/history-dates-batch-after-its-copy.md). | None |
| `test/promises`, `TestReportsArePagedAndSearched` | An erasure must complete. Only a failed attempt may add a report. | Stricter | None |
| `test/redaction`, `test/coldtier` | A new agent refuses a card, and a new cluster writes before its restore. | Stricter | None |
| `test/erasure` | The limit is 16,384 values. | The product's limit rose. Both sides of it are tested, and 256 in `internal/catalog`. | None |
| `test/ingest/lifecycle_test.go` | The end has the time of the last watermark. | A later end now leaves a gap, as `TestEndOfAnOverdueInstanceAccountsOnlyForLaterWindows` asserts. | None |
| `test/upgrade` | Three kinds of read get 410 under a snapshot of 0.5.0. | As the changelog states. Other reads keep their bytes. | None |
| `internal/tier/mover`, `internal/shard` | Three files. A damaged object refuses its batches until its loss is accepted. Resends store the missing rows. | Intended, and exact. The check of the leader's block was **lost**. | Restored in `TestReplicasRemoveOnlyTheIdentifiedRestoredRows` |
| `TestDescribeDetectionLimits` | Deleted with its function | **Weaker**: no test had the new text, and `detection_test.go` lost the service's name. | `TestDescribeLimits`; the name is back. |
| `TestOnsetCellsHoldForSteps` | A step of 0.1 instead of the computed limit | As strict: those limits were 0.099 to 0.175. | None |
| `thresholds_test.go` | A loss of 85% against a baseline of 9 hours before is `inconclusive`. | `no_anomaly` was wrong, but any gap passed. | It needs that gap alone, and no cause. |
| `TestChainCountsFailedRequestsUnderHeadSampling` | Only cluster version 6 | **Weaker**. Before the finalization, a report now counts sampled spans and says so, where 0.5.0 estimated the requests. | Both versions |
| Digests | At least 500 answers instead of 600. A restart loads samples. | A [recorded cost](bugs/redundant-servers-wrong-answers.md), with 544 answers. Results are still compared exactly. | 540 |
| `user.name=asha rao` | The input lost its second word. | **Weaker**. That word [now stays](bugs/attribute-mask-deletes-rest-of-line.md) unless a row or the document has the value. | `TestUnquotedValueWithASpaceIsMaskedWholeOnlyIfARowHasIt` |
| `internal/coverage`: two cases of `rules_test.go`, one of `outage_test.go` | Later seals, and a late batch | Intended, but the former inputs were **untested**. | They are back, as `not_yet_due` and unaccounted. |
| `TestComputeVoterCount` | Draining nodes instead of lost ones | Intended, but lost ones were **untested** there. | `TestLostNodesDoNotLowerTheVoterCount` |
| `TestAppendWaitsForTheStreamsOfARestore` | Deleted | The check moved to ingest: `TestNoBatchIsRoutedWhileARestoreIsPending`. | None |
| `TestLogsThatKeepTheirRateCastDoubtOnLostSpans` | Sparse logs that keep their rate give `inconclusive`. | Accepted: less sampling gives the same data. Logs that fall too must give the cause. | None |
| `TestNewStreamIsDistinctBeforeTheOtherIsDue` | Counters instead of gauges | Accepted: `TestUndecidedStreamIsSeparateOnlyForACounter` has both. | None |
| `cold_state_test.go` | Each node lists the rules before the outage. | **It avoids [a wait that remains](bugs/cold-rule-state-blocks-new-rules.md)**, on a node that has read no rules since its start. | Open: that wait has no expected-failure test. |
| `TestLateBatchOfAFormerSessionHidesNoStall` | An overlap of 15 s instead of 50 s | `covered` [was the bug](bugs/overlapping-session-hides-stall.md). Another test has 40 s as unaccounted. | None |
| `TestAHarmlessHypothesisMustPredictTheUsualRequests`, `TestAShareInMetricsIsComparedByRoute` | An operation that displaces the others is `inconclusive` instead of a cause, unless it has a new version or fails more. | Accepted: a shift of demand gives the same data, and both outcomes are asserted. **Two inputs lost their cause.** | None |
| `TestAChangeAboveTheStatedLimitIsNeverNoAnomaly` | 20 redrawn cases instead of 12, half of them with metrics | Accepted: spans still need all three limits. Sparse metrics may state none. | None |
| The others | Signatures, fixed known bugs, and 429 instead of 503 at a deadline | As strict | None |

`README.md` and `docs/guarantees.md` weaken no promise. Their new conditions (five voters, failing backups, snapshots during a roll) were in other documents of 0.5.0,
as was the first late record that leaves no gap. That record, and a sender before its first batch, remain exceptions to "Late data is a stated gap".

### Second review

Another independent model reviewer read the later changes of tests, through da853cff, and ran nothing. No fault test had changed.

| Test or promise | Finding | Action |
|---|---|---|
| `TestAChangeAboveTheStatedLimitIsNeverNoAnomaly` | Four pairs of a window and a fleet had only metrics, and the change in a default window lasted 360 s instead of 300. | Every seed runs with spans again, for 300 s. |
| `TestAPartialLossInACounterIsNotHealthyUnlessItIsOfProbes` | A smaller loss had replaced the first input. | It has both. |
| `TestRunningPodWithoutRecordsLags` | Five valid cases were deleted with the undone fix. | They are restored. |
| The random fleet of `internal/coverage` | It excuses a new pod on a stream that has been silent for 2 minutes, in `estimated` windows. | None: that is beyond the lateness bounds. |
| `expired_inputs_test.go` | It was deleted with its fix. An alert that resolves early has no expected failure. | None yet. |
| P169 | Alerts of other services and some recorded labels can keep a value after `complete`. | Both are open bugs, and the promise stands. |
| P63 | The oldest investigations escape the deadline. | It is an open bug. |
| P21 and P71 | A new cluster waits for its bucket, and `admin backup` for uploads. | The changelog states both. |

The other changes were as strict, or belong to fixes that were undone and are listed.

### Third review

Another independent model reviewer read the changes of tests and documents after 1b66d206, and ran the inputs of deleted expected failures again. No fault test's limits, timing or seed had changed.

| Test or promise | Finding | Action |
|---|---|---|
| `TestANodeIsBlamedOnlyIfItsRequestsEndWithTheOnset` | 10% of failures had replaced 8%, which gives `no_anomaly`. | It is [an open bug](bugs/pause-ends-sparse-failures.md). |
| `TestValueThatATemplateHasCutIsMasked` | It was deleted as fixed, but the fix needs a quoted line, which its input lacked. | The [rest](bugs/template-keeps-words-of-value.md) is a known issue again. |
| `TestRecordedLabelThatEqualsNoCollectedValueIsMaskedOrReported` | Its expired source was a metric, and the fix covers only logs. Two other inputs had rows that their rules cannot read. | The first is [an expected failure](bugs/deleted-rule-keeps-unmatched-copy.md) again. |
| `internal/tier/mover` | The deleted tests of returning parts were the only ones with restored rows. | `TestRestoredPartReturnsWithoutARowOfANewIdentity` |
| `session_ravi@example.com` | It was masked, and is now kept as a longer address. | None: the erasure ends `incomplete`, which is tested. |
| `TestCorruptLogBesideADownVoterStopsNoGroupOfFive` | It also corrupts a header, because a peer now restores the data. | None: as strict. |
| `TestRepeatOfACanceledErasureReportsTheMatchesThatAlertsKeep` | It relied on the pin of an asynchronous investigation. | It creates a snapshot. |
| `TestExpiryChangesNoAlertOnAPresence` | After a delay of 7 s, the sender could stop before an evaluation had read a recent sample. | It waits for such an evaluation. |
| P3, P163, P165 | `compare` gets 410 under a snapshot of 0.5.0. Without the catalog, senders' tokens get 503, and a node that stops loses the text of audit records. | The upgrade steps state all three. |

### Tests of erasures and the audit

These reasons are from the developer, a model, who changed the tests.

| Test | Change | Reason |
|---|---|---|
| `TestUnregisteredNodeConfirmsItsRulesOnlyAfterItsRemoval` | Its last check is retried for a minute. | The check was local, and now [asks the catalog's leader](bugs/resumed-removed-node-stores-erased-value.md), so an election can fail one call. The refusal before the removal is still asserted once. |
| `TestCancelUpdatesARepeatThatHasEnded`, an expected failure | Deleted | It forced the repeat to its end with raw commands, which the coordinator [no longer sends](bugs/repeat-ends-before-cancel.md) while the first runs. `TestRepeatEndsOnlyAfterTheFirstErasureHasMaskedItsCopies` shows that wait on real processes, and `TestCancelUpdatesTheRunningErasuresOfItsRows` a cancel during it. |
| `TestErasureWithOmittedMatchesExaminesRuleStates` | Its erasure has a digest of its rules. | That now marks one from after the finalization. The assertions are unchanged. |

### Fourth review

Another independent model reviewer read the changes of existing tests from 120960d8 through 738aeff5, and those of the mover and of inhibitions from c63d9e17. It ran none of them.
`test/fault` is unchanged.

| Test | Finding | Action |
|---|---|---|
| `internal/tier/mover` | **Longer timeouts**: 30 s instead of 1.5 s for a peer, 60 s instead of 1.8 s for a compaction without progress, 60 s instead of 2 s for the verification at a start, and 6 s instead of 1 s for a stalled disk. Shorter stalls now pass. | Accepted: they are settings that load had reached, and the faults and assertions are unchanged. |
| `TestReplayedAlertMeetsOnlyThoseThatEncloseIt` | **Weaker** for its odd seeds, whose alerts now share rules and may inhibit each other within one. 50 even seeds keep the strict check. | The known issue `catch_up_inhibits_within_one_rule` states it, and has an expected failure. |
| `TestErasureAwaitsAnotherOnlyForItsOwnValues` | **Two inputs were replaced**: an erasure by value now meets one by attribute, instead of one by pattern. | Restored: it meets both. |
| `TestLevelsOfPinoBunyanAndSerilog` | **A case was dropped**: `"level":30` before `"severity":"critical"` gave info, and is now fatal again, as in 0.5.0. | The known issue `investigation_two_level_fields` states it. |
| `TestAnUppercaseWordOfASentenceIsNoLevel` | A sentence after a time was dropped with its undone fix. | None: an expected failure has a similar one. |
| `cold_state_test.go`, `TestGroupKeepsItsCreationTimeThroughEdits` | Recreated groups, and a check of the key, were dropped with their undone fix. | None: the first is an expected failure. |
| `TestRepeatEndsOnlyAfterTheFirstErasureHasMaskedItsCopies` | Its repeat has fewer rules. | None: a third erasure has the same rules. |

The other changes add cases, or turn expected failures into assertions.
