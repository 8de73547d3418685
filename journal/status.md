# Status of the work on 0.7.0

**At the full load, warm rounds of 200 investigations have a p99 of 0.2 to 0.3 s on quiet machines, and 0.7 to 1.2 s on noisy ones with an earlier build. 0.6.0 took 6 to 13 s on noisy ones.
The first round takes 1.5 s, and 54 of its 200 answers are wrong, so the required 1 s is still missed.** Each figure is of one run, and the last build has not run on noisy machines.
[Where the time goes](where-the-time-goes.md) has the table and what stands in the way, and [the runs](full-size-runs.md) the rest. No issue is resolved. The one new cluster version is `Version070`; its formats can still change.

| Issue | Built | Missing |
|---|---|---|
| Analysis | Points 1 to 5. On quiet machines, `own`, `default` and 2,000 users meet the required p99, and 6,000 users get 0.8 s. Settled ticks take under 1 s and about 0.6 cores. | `first`, `cold`, wide faults (0.8 to 23 s) and the first round of named symptoms. A round takes 0.09 to 0.17 of 0.6.0's CPU time, against 0.1; sparse and wide fleets have no such ratio. **Point 6:** the root has grown to 97 files. |
| Answers | Points 1 to 6. In three wide faults at full size, the first right answers came after 4 to 14 s, and 95 to 100% of each round were right. | Weak canaries take 70 s fleet-wide. [Quiet fleets](young-episodes.md) are not shown: 200 noisy services had five false episodes in an hour. The regressions below. |
| Peak | Points 1 to 6, and a sizing rule. A zone's return, a starved node and a slow disk keep the lag under 20 s. | The cut refuses 5 requests, with a p99 of up to 2.5 s, and was far worse on noisy machines. After a crash of all nodes, answers take 90 s. `investigations_collapse_around_zone_outage` passed once, and later failed one check on a saturated machine. A destroyed zone and 72 nodes have not run. |
| Write path | Points 1 and 2, and the reconnection of stock senders. Bytes between nodes were 0.60 and disk writes 0.67 of 0.6.0. | CPU time was 0.93, against 0.80, and reading uploads back again has added to it. At a small load, gateways and remote write take [1.06 to 1.15](fewer-requests.md#other-protocols). Combined requests were measured and not built. Point 4, and the comparison with peers. |
| Cleanup | Points 1 to 6. `public_reports_0_6_0` passes. | An erasure can end `complete` with the copy of a rule that was deleted before `finalize-upgrade`. Most process tests run in real time. `internal` has grown by 16,000 lines since 0.6.0, without its tests. |
| Retention | Points 1 to 5. The 30-day SLO takes under 0.03 of 0.6.0's CPU time. | [Against the peers](short-ids.md), the cold median is 0.7, and four queries exceed 1.5. Only one size ran, on a busy machine. The 2 cores are extrapolated: no full-size run is long enough for an hourly merge. The case `session` has not run. |
| Response, Teams, Release | Nothing | |

## Next, by expected gain

1. **Repair the two regressions of accuracy below.**
2. Find weak faults as early as a scoped search does. They decide both the wrong answers and the p99 of the first rounds.
3. Share or avoid the searches of suspects, and the totals and evidence of a new baseline. They decide `cold`, and the first minute of a wide fault.
4. Run the last build on noisy machines, beside 0.6.0. [Later hedges of wide fan-outs](one-round-trip.md) had a worse tail with a slow node in a simulation.
5. Shards by service. It is the only known way to 0.80 of ingest's CPU time, and makes the scans of named symptoms local.
6. Split the root of `internal/investigate`, while nobody else edits it.

A full-size run of 20 minutes takes about 55 core-hours. It fills eight simulators with disks of 24 GB in 23 minutes.

## Worse than in 0.6.0

- **[Accuracy](accuracy-of-0.7.0.md), paired on fresh seeds:** healthy cases of the suite `null` get a cause in 22 of 616, against 15, and the suite `fleet` has 78 of 84 right, against 82.
  Four of the new false causes date their fault inside the baseline, which points to the new search for an earlier onset. The held-out suites and public recordings are no worse.
- **Resends after a lost merged part or index** report the records as rejected that a surviving part can have. Such a response can say `duplicate`, so only a `duplicate` without rejections proves that the rows are there.
  [The entry](identity-decides-duplicates.md) has the cases.
- An alert whose whole episode arrives in one delivery can page twice.
- A tenant that has removed a rule that copies labels gets `incomplete` for every erasure of the rows which that rule could read.
- The move to the warm tier no longer finds a corrupt object; the scrub or the last move does. The loss of three machines can lose more, and the log needs up to three times the space.
- `no_anomaly` checks the newest spans, but not the last 10 to 20 s of logs and metrics. A late record is used for up to 15 minutes, with a gap.
- A named symptom whose onset is over 10 minutes old, and which the rollups do not show, is missed. A weak second fault can wait a minute for the review of a settled analysis.

[Known issues](../docs/known-issues.md) lists the open bugs.

## Independent testing

Model testers who wrote none of it [tried](independent-check-for-0.7.0.md) zone outages with lost machines, merges under pins, a fleet of 296 services, erasures, a real Alertmanager, and the caches of PromQL.
They found no loss. They found a pin that gained rows, a false `no_anomaly`, erasures that kept a copy, and a moved fault with the wrong cause, which are fixed, the last one apart from one variant.
None of them tried overload on real processes. The fix of the moved fault is later than the last full-size run. The reproductions of earlier releases were not run as a whole.

**The benchmark's ground truth became more lenient:** a fault with under 10 expected bad requests needs only a stated detection limit. Its reviewer found that too lenient, so quote the column of strictly correct answers.

## Tests

- **Weaker than in 0.6.0:** `TestResendsStoreEachRecordOnce` permits rejections after a loss, and `TestRollingUpgradeAndRollback` [has no changed query rule](breaking-header-only-followers-and-projections.md#tests-that-became-weaker).
  The scripts `resend_from_restore_point_doubles` and `restored_flush_doubles_resend` fail their cases with a new session, as the new rule implies.
- **Loosened with the new leadership rule,** and reviewed: `TestSlowNodeShedsOnlyWhatItCannotSustain`, and `TestTransfersEndForAnyCoreCounts` where no assignment leaves every node room. The second had failed at random, and exposed a real circulation.
- The changed tests of erasures, young episodes and short IDs have had no complete review.
- The random faults of consensus run in virtual time, and no longer under the race detector, which their timers crash (golang/go#78156). In real time, one seed once rolled a disk back before a rebooted voter had rejoined,
  and its group of three waited. Other packages still combine `synctest` with the race detector.
- Unexplained, each seen once on a saturated machine: a timeout of `TestAbandonedAndUnknownFilesAreDeleted`, and a failure of `TestRandomFaults`.
- `TestRollingUpgradeAndRollback` and `internal/investigate` are the longest tests. Simulations take 1 to 3 GB each, so `test/sim` needs `-parallel` on a small machine.
- Not every new test was seen to fail.
