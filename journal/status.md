# Status of the work on 0.7.0

**At the full load, 200 investigations with their own windows have a p99 of 1.0 to 1.4 s, against over 12 s in 0.6.0 on the same machines. The required 1 s is still missed.**
The first round takes 2.6 s, and 82 of its 200 answers are wrong (0.6.0: 16 s and 60). [Where the time goes](where-the-time-goes.md) has the table and what stands in the way, and [the runs](full-size-runs.md) the rest.
No issue is resolved. The one new cluster version is `Version070`; its formats can still change.

| Issue | Built | Missing |
|---|---|---|
| Analysis | Points 1 and 3, most of 2, and cheaper named filters. The symptom index is deleted. | Every required p99. [On one machine](../docs/performance.md#investigations), a round takes 0.10 to 0.15 of the CPU time, against 0.1. A tick takes 1.3 to 5.7 s and 1 to 3 cores. Points 4 to 7. Wide faults have not run at full size. |
| Answers | Point 1. No answer was `inconclusive` in the rounds without a fault of the cluster. | Points 2 to 7 |
| Peak | Points 1 to 5, and the signals of 6 | Every row. Without a zone, 25% are refused for 2 minutes, and the lag is 44 s. `investigations_collapse_around_zone_outage` fails two checks, and `zone_outage_starves_some_senders` passed only once. Slow nodes and 72 nodes have not run. |
| Write path | Points 1 and 2, and the reconnection of stock senders. Bytes between nodes are 0.60, disk writes 0.67, and the acknowledgement p99 0.66 of 0.6.0. | CPU time is 0.93, against 0.80. Combined requests were [measured and not built](fewer-requests.md). Point 4, and the comparison with peers. |
| Cleanup | Points 1 to 4, with the deviations below | Points 5 and 6. Most process tests still run in real time. `internal` has grown by 8,000 lines. |
| Retention | Point 1. The newest lines of 13 months take [1.8 times](plans-in-steps.md#measurements) as long as those of 15 minutes, in one run. | Points 2 to 5, and the benchmark's parts of a minute |
| Response, Teams, Release | Nothing | |

## Next, by expected gain

1. Forward a request away from a node that lacks CPU time. Such a node decides the p99 of warm rounds.
2. Make ticks incremental, and cheap under overload. Late ticks cause the refusals without a zone and after a restart.
3. Young episodes: the first minute has most wrong answers, and a projection repeats the record's mistake to everyone.
4. Scans of a new baseline, searches of healthy scopes, and named metrics and log bodies.
5. The return of a zone still puts senders 39 s behind, for an unknown reason. [Leaderships circulate](zone-outage-at-full-size.md#leaderships-circulate-not-solved).
6. Shards by service, which is the only known way to 0.80 of ingest's CPU time. Huge pages gave 0.97, and are untested under memory pressure.

A full-size run fills eight simulators with disks of 24 GB in 23 minutes. Check the generators' withheld CPU time before a run.

## Worse than in 0.6.0

- **Resends after a lost merged part or index** report the records as rejected that a surviving part can have, which in a large tenant is most of them. Such a response can say `duplicate`,
  so only a `duplicate` without rejections proves that the rows are there. After a later restore, records that are present can be rejected too. [The entry](identity-decides-duplicates.md) has the cases.
- **Short alerts can page twice** without any stall, if their senders deliver less often than the group's interval (`short_episode_pages_twice`). Posting the resolution with an end in the future would avoid that.
- The fault model now trusts an object that the bucket confirms by its MD5, so corruption there is found later. The loss of three machines can lose more, and the log needs up to three times the space.
- A projection omits the last 10 to 20 s. While ticks are late it omits up to 2 minutes, and states that as a gap.
- Large healthy scopes and fleet-wide searches cost a whole screen without the symptom index. That cost is unmeasured.

The open bugs of 0.6.0 remain, apart from those of replayed alerts and compared rows. [Known issues](../docs/known-issues.md) lists them.

## Independent testing

Two model testers who wrote none of it tried [the redesigns](breaking-header-only-followers-and-projections.md) and [resends around restores](identity-decides-duplicates.md), in virtual time.
They found one possible loss, with seven voters, and three smaller bugs, which are fixed. Nobody has tried to break projections of over 64 services, stale records, or the new code under overload.
The new alerts ran against a real Alertmanager only in their author's tests. The reproductions of earlier releases were not run as a whole.

## Tests

- **Weaker than in 0.6.0:** [those that the tester lists](breaking-header-only-followers-and-projections.md#tests-that-became-weaker), and `TestResendsStoreEachRecordOnce`, which permits rejections after a loss.
  The scripts `resend_from_restore_point_doubles` and `restored_flush_doubles_resend` fail their cases with a new session, as the new rule implies.
- The random faults of consensus run in virtual time, and no longer under the race detector, which their timers crash (golang/go#78156). In real time, one seed once rolled a disk back before a rebooted voter had rejoined,
  and its group of three waited. Other packages still combine `synctest` with the race detector.
- `TestHealthyScopesTakeFewRoundTripsAndWaitForNoSlowNode` asserts the median, because its 75th percentile varied. The cause is not confirmed.
- Unexplained, each seen once on a saturated machine: a timeout of `TestAbandonedAndUnknownFilesAreDeleted`, a failure of `TestRandomFaults`, and a `cold` round on five nodes with 156 right answers of 200.
- `TestRollingUpgradeAndRollback` and `internal/investigate` are the longest tests. Simulations take 1 to 3 GB each, so `test/sim` needs `-parallel` on a small machine.
- Not every new test was seen to fail.
